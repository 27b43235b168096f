import numpy as np


def test_score_prints_only_distances_above_the_threshold(admin_cli, published_bank):
    parts = published_bank.rows[:24].reshape(2, 3, 4, 16).copy()
    parts[1, 0, 1] += 10
    np.save("parts.npy", parts)
    command = ("score", "published", "parts.npy", "--above-threshold-only")
    result = admin_cli.read_json(*command, "--threshold", 1)
    assert [part["patch_index"] for part in result["parts"]] == [None, 1]
    assert [i for i, value in enumerate(result["distances"]) if value is not None] == [13]
    assert "Score" in admin_cli.read_text(*command, "--threshold", 1)
    assert "needs --threshold" in admin_cli.read_error(*command)
