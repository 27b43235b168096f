"""`refbank evaluate`, `evaluation-set` and `defects`, and their calls, on real nodes."""

from pathlib import Path

import numpy as np
import pytest
from PIL import Image

from refbank import errors
from refbank.protocol.evaluation import MAX_EVALUATION_PART_BYTES

PART_ID = 'Lot 7/2 & "Ü" #1 = $x^{'


def publish_rows(client, name, rows, sequence):
    receipt = client.submit_contribution(
        name, rows, station_id="s1", sequence=sequence, skip_review=True
    )
    return client.wait_until_published(receipt)


def compute_scores(parts, rows):
    return np.linalg.norm(parts[:, :, None].astype(float) - rows, axis=3).min(2).max(1)


def test_evaluate_reports_the_figures_of_a_brute_force_scan(
    admin_cli, admin_client, empty_part_type, create_rows
):
    name, bank = empty_part_type, create_rows(300, 1)
    good, cracks, dents = (
        scale * create_rows(6 * count, count).reshape(count, 6, 16)
        for scale, count in ((1, 39), (2, 4), (1.125, 10))
    )
    first = publish_rows(admin_client, name, bank, 1)
    second = publish_rows(admin_client, name, cracks[0], 2)
    for sequence in range(3, 7):  # No node then keeps either version loaded.
        publish_rows(admin_client, name, create_rows(1, sequence), sequence)
    assert "is empty" in admin_cli.read_error("evaluate", name)
    for stem, parts in (("good", good), ("crack", cracks), ("dent", dents)):
        np.save(f"{stem}.npy", parts.reshape(-1, 2, 3, 16))
        label = ["good"] if stem == "good" else ["defective", "--defect-class", f"${stem}^{{$"]
        admin_cli.read_text("evaluation-set", "add", name, f"{stem}.npy", "--label", *label)
    command = ("evaluate", name, "--version", second, "--baseline", first)
    report = admin_cli.read_json(*command, "--false-reject-rate", 0.05)

    part_ids = [f"crack-{i}" for i in range(4)] + [f"dent-{i}" for i in range(10)]
    missed_ids = []
    for item, rows in ((report["baseline"], bank), (report, np.concatenate([bank, cracks[0]]))):
        good_scores = compute_scores(good, rows)
        scores = compute_scores(np.concatenate([cracks, dents]), rows)
        threshold = np.sort(good_scores)[-2]
        missed_ids.append([k for k, s in zip(part_ids, scores, strict=True) if s <= threshold])
        assert item["threshold"] == pytest.approx(threshold, rel=1e-6)
        assert item["auroc"] == pytest.approx(np.mean(scores[:, None] > good_scores))
        assert (item["missed_part_ids"], item["false_reject_count"]) == (missed_ids[-1], 1)
        recalls = [np.mean(scores[:4] > threshold), np.mean(scores[4:] > threshold)]
        assert [entry["recall"] for entry in item["classes"]] == recalls
    assert "crack-0" in set(missed_ids[1]) - set(missed_ids[0])
    changed_ids = {item["part_id"] for item in report["changed_parts"] if item["defect_class"]}
    assert changed_ids == set(missed_ids[0]) ^ set(missed_ids[1])

    result = admin_cli.run_command(*command, "--plot", "plot.png")
    assert "needs 99 good parts, but the set has 39" in result.error_output
    assert "now missed" in result.output and f"{report['auroc']:.4f}" in result.output
    with Image.open("plot.png") as image:
        assert len(image.getcolors(2**24)) > 100
    fixed = admin_client.evaluate_version(name, first, threshold=0)
    assert (fixed.recall, fixed.false_reject_rate, fixed.target_false_reject_rate) == (1, 1, None)


def test_a_part_is_added_once_and_removed_with_its_reason(
    admin_cli, admin_client, empty_part_type, create_rows
):
    name, patches = empty_part_type, create_rows(6, 1)
    options = {"part_id": PART_ID, "label": "defective", "defect_class": "Riß"}
    part = admin_client.add_evaluation_part(name, patches, **options)
    assert admin_client.add_evaluation_part(name, patches.reshape(2, 3, 16), **options) == part
    assert admin_client.list_evaluation_parts(name) == [part]
    assert PART_ID in admin_cli.read_text("evaluation-set", "list", name)
    for changes in ({"patches": patches + 1}, {"label": "good", "defect_class": None}):
        with pytest.raises(errors.ConflictError, match="under another part_id"):
            admin_client.add_evaluation_part(name, **({"patches": patches} | options | changes))
    with pytest.raises(errors.InvalidInputError, match="has no good part"):
        admin_client.evaluate_version(name)
    with pytest.raises(errors.NotFoundError, match="no version yet"):
        admin_client.evaluate_version(name, threshold=1)
    with pytest.raises(errors.InvalidInputError, match="control character"):
        admin_client.remove_evaluation_part(name, PART_ID + "\udcfc", reason="a Latin-1 file name")
    admin_cli.read_text("evaluation-set", "remove", name, PART_ID, "--reason", "mislabelled")
    command = "evaluation-set", "remove", name, PART_ID, "--reason", "mislabelled"
    assert "has no part_id" in admin_cli.read_error(*command)
    addition, entry = admin_client.list_audit_entries(name)
    assert PART_ID in addition.description
    assert (entry.action, entry.reason) == ("evaluation_part_removal", "mislabelled")
    assert admin_client.list_evaluation_parts(name) == []
    assert admin_client.add_evaluation_part(name, patches + 1, **options).digest != part.digest


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"patches": np.zeros((224, 224, 3), np.uint8)}, "16"),
        ({"patches": np.full((4, 16), np.nan)}, "nan"),
        ({"patches": np.zeros((2, 2, 2, 16))}, "one part"),
        ({"patches": np.zeros((MAX_EVALUATION_PART_BYTES // 64 + 1, 16), np.int8)}, "at most"),
        ({"label": "bad"}, "label"),
        ({"defect_class": "crack"}, "needs label='defective'"),
        ({"part_id": "a\nb"}, "line break"),
        ({"part_id": "a" * 257}, "part_id"),
    ],
)
def test_an_invalid_part_is_refused(admin_client, published_bank, changes, message):
    arguments = {"patches": np.zeros((4, 16)), "part_id": "a", "label": "good"} | changes
    with pytest.raises(errors.InvalidInputError, match=message):
        admin_client.add_evaluation_part(published_bank.name, **arguments)
    assert admin_client.list_evaluation_parts(published_bank.name) == []


def test_an_ambiguous_file_or_a_repeated_id_is_refused(admin_cli, empty_part_type):
    Path("other").mkdir()
    for path in ("parts.npy", "other/parts.npy"):
        np.save(path, np.ones((2, 196, 16)))
    command = ("evaluation-set", "add", empty_part_type, "--label", "good", "parts.npy")
    assert "--batch" in admin_cli.read_error(*command)
    assert "part_id='parts'" in admin_cli.read_error(*command, "other/parts.npy", "--batch")
    added = admin_cli.read_json(*command, "--batch") + admin_cli.read_json(*command, "--single")
    counts = {part["part_id"]: part["patch_count"] for part in added}
    assert counts == {"parts-0": 196, "parts-1": 196, "parts": 392}


def test_a_station_changes_only_its_own_defects_and_a_reviewer_dismisses_them(
    admin_cli, admin_client, shared_cluster, empty_part_type, create_rows
):
    name, patches = empty_part_type, create_rows(3, 1)
    station = shared_cluster.create_client(admin_client.create_credential("station", "s1").token)
    with pytest.raises(errors.ConflictError, match="threshold"):
        station.register_defect(name, "s1", "crack", patches)
    station.renew_defect_threshold(name, "s1", threshold=1, threshold_cap=2)
    with pytest.raises(errors.InvalidInputError, match="at most 64"):
        station.register_defect(name, "s1", "crack", create_rows(65, 1))
    station.register_defect(name, "s1", "crack", patches)
    for call in (
        lambda: station.renew_defect_threshold(name, "s2", threshold=1, threshold_cap=2),
        lambda: station.register_defect(name, "s2", "crack", patches),
        lambda: station.unregister_defect(name, "s2", "crack"),
        lambda: station.list_registered_defects(name, station_id="s2"),
        lambda: station.dismiss_defect(name, "s1", "crack", reason="mine"),
        lambda: station.add_evaluation_part(name, patches, part_id="a", label="good"),
    ):
        with pytest.raises(errors.AuthenticationError):
            call()
    assert "active" in admin_cli.read_text("defects", "list", name)
    output = admin_cli.read_text("defects", "dismiss", name, "s1", "crack", "--reason", "a stain")
    assert "dismissed by admin: a stain" in output
    assert not station.list_registered_defects(name, station_id="s1")[0].is_active
