"""`refbank channel`, from a blocked version to a promotion and a revert."""

import pytest

from refbank.testing.waiting import wait_until


@pytest.fixture
def publish_rows(admin_client, empty_part_type):
    def publish(rows, station_id, sequence=1):
        receipt = admin_client.submit_contribution(
            empty_part_type, rows, station_id=station_id, sequence=sequence, skip_review=True
        )
        return receipt.contribution_id, admin_client.wait_until_published(receipt)

    return publish


def test_the_gate_keeps_stable_behind_until_a_reviewer_overrides_it(
    admin_cli, admin_client, empty_part_type, publish_rows, create_rows
):
    name, defect = empty_part_type, create_rows(4, 1) + 10
    publish_rows(create_rows(200, 0), "good")
    admin_client.add_evaluation_part(name, create_rows(4, 2), part_id="ok", label="good")
    admin_client.add_evaluation_part(name, defect, part_id="crack-7", label="defective")
    _, passing = publish_rows(create_rows(20, 3), "good", 2)
    wait_until(lambda: admin_client.get_channel(name).version == passing)
    contribution_id, blocked = publish_rows(defect, "careless")

    def find_problem():
        problems = admin_client.get_status().problems
        return next((p for p in problems if (p.kind, p.subject) == ("stable_behind", name)), None)

    wait_until(lambda: admin_client.get_channel(name).block)
    for text in wait_until(find_problem).message, admin_cli.read_text("channel", "show", name):
        assert "crack-7" in text and contribution_id in text and "careless" in text
    promote = ("channel", "promote", name, blocked, "--reason", "the part was misjudged")
    assert "crack-7" in admin_cli.read_error(*promote)
    assert admin_cli.read_json("channel", "show", name)["version"] == passing

    assert admin_cli.read_json(*promote, "--override-gate")["version"] == blocked
    wait_until(lambda: find_problem() is None)
    _, later = publish_rows(create_rows(20, 4), "good", 3)
    wait_until(lambda: admin_client.get_channel(name).version == later)


def test_a_revert_previews_by_station_and_asks_first(
    admin_cli, admin_client, empty_part_type, publish_rows, create_rows
):
    name = empty_part_type
    _, first = publish_rows(create_rows(50, 0), "s1")
    assert admin_cli.read_json("channel", "policy", name, "manual")["policy"] == "manual"
    bad_id, _ = publish_rows(create_rows(7, 1), "bad")
    healthy_id, last = publish_rows(create_rows(9, 2), "healthy")
    revert = ("channel", "revert", name, "--to-version", first, "--reason", "bad approvals")

    result = admin_cli.run_command(*revert)
    assert result.exit_code == 1 and "nothing was changed; pass --yes" in result.error_output
    rows = [line.split()[:3] for line in result.output.splitlines()[1:]]
    assert rows == [["bad", "1", "7"], ["healthy", "1", "9"]]
    assert admin_client.get_contribution(name, bad_id).retraction is None

    result = admin_cli.read_json(*revert, "--station", "bad", "--yes")
    assert result["version"] == result["stable"]["version"] > last
    assert admin_client.get_contribution(name, bad_id).retraction.reason == "bad approvals"
    assert admin_client.get_contribution(name, healthy_id).retraction is None
