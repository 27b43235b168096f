"""`refbank channel`, from a blocked version to a promotion and a revert."""

import numpy as np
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


def test_the_channel_names_every_blocking_defect_and_covering_contribution(
    admin_cli, admin_client, empty_part_type, publish_rows, create_rows
):
    name, defects = empty_part_type, {f"crack-{i}": create_rows(1, i) + 10 * i for i in range(1, 8)}
    publish_rows(create_rows(200, 0), "good")
    admin_client.add_evaluation_part(name, create_rows(4, 9), part_id="ok", label="good")
    for part_id, patches in defects.items():
        admin_client.add_evaluation_part(name, patches, part_id=part_id, label="defective")
    uploads = [defects["crack-1"] + index / 100 for index in range(6)]
    uploads.append(np.concatenate(list(defects.values())) + 0.1)
    ids = [publish_rows(rows, f"s{index}")[0] for index, rows in enumerate(uploads)]
    wait_until(lambda: (block := admin_client.get_channel(name).block) and block.defect_count == 7)
    for options in (), ("--json",):
        text = admin_cli.read_text("channel", "show", name, *options)
        assert [key for key in (*defects, *ids) if key not in text] == []


def test_an_override_accepts_no_defect_that_it_has_not_listed(
    admin_cli, admin_client, empty_part_type, publish_rows, create_rows, monkeypatch
):
    def protect_dent(*_):
        admin_client.add_evaluation_part(name, rows[1:], part_id="dent", label="defective")

    name, rows = empty_part_type, create_rows(2, 1) + 10
    _, first = publish_rows(create_rows(200, 0), "good")
    admin_client.add_evaluation_part(name, create_rows(4, 2), part_id="ok", label="good")
    admin_client.add_evaluation_part(name, rows[:1], part_id="crack", label="defective")
    _, version = publish_rows(rows, "careless")
    monkeypatch.setattr("refbank.cli.channel._confirm_override", protect_dent)
    promote = ("channel", "promote", name, version, "--reason", "misjudged", "--override-gate")
    assert "would pass: dent of" in admin_cli.read_error(*promote)
    assert admin_client.get_channel(name).version == first


def test_the_status_lists_a_defect_that_the_gate_cannot_protect(
    admin_client, empty_part_type, publish_rows, create_rows
):
    def find_message():
        problems = admin_client.get_status().problems
        key = "defects_unprotected", name
        return next((p.message for p in problems if (p.kind, p.subject) == key), "")

    name, crack = empty_part_type, create_rows(4, 1) + 10
    publish_rows(create_rows(200, 0), "good")
    mistake_id, _ = publish_rows(crack, "careless")
    admin_client.add_evaluation_part(name, crack, part_id="crack-7", label="defective")
    wait_until(lambda: "has no good part" in find_message())
    admin_client.add_evaluation_part(name, create_rows(4, 2), part_id="ok", label="good")
    wait_until(lambda: "cannot protect them: crack-7" in find_message())
    admin_client.retract_contribution(name, mistake_id, reason="a crack was approved")
    wait_until(lambda: not find_message())


def test_a_revert_without_anything_to_retract_asks_before_it_promotes(
    admin_cli, admin_client, empty_part_type, publish_rows, create_rows
):
    name = empty_part_type
    _, first = publish_rows(create_rows(50, 0), "s1")
    admin_client.set_promotion_policy(name, "manual")
    publish_rows(create_rows(9, 2), "unreviewed")
    bad_id, _ = publish_rows(create_rows(7, 1), "bad")
    admin_client.retract_contribution(name, bad_id, reason="a lamp failed")
    revert = ("channel", "revert", name, "--to-version", first, "--station", "bad")
    result = admin_cli.run_command(*revert, "--reason", "what would it retract?")
    assert result.exit_code == 1 and "nothing was changed; pass --yes" in result.error_output
    assert "unreviewed" in result.output and admin_client.get_channel(name).version == first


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
