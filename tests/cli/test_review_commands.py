"""`refbank review`, `contribute` on held uploads, and retraction by station and time."""

import io
import itertools
import json
import time
from datetime import UTC, datetime

import numpy as np
import pytest

from refbank import Client, errors
from refbank.cli import contribute
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.protocol.stations import StationReport
from refbank.testing import LocalCluster

SEQUENCES = itertools.count(100)


class Terminal(io.StringIO):
    def isatty(self):
        return True


def format_now():
    return datetime.now(UTC).isoformat()


@pytest.fixture
def send_rows(admin_client, create_rows):
    """Return the contribution ID of new rows; those at `gain` 1,000 are held."""

    def send(part_type, station_id, gain=1, row_count=100, client=admin_client):
        rows = gain * create_rows(row_count, sequence := next(SEQUENCES))
        try:
            receipt = client.submit_contribution(
                part_type, rows, station_id=station_id, sequence=sequence
            )
        except errors.HeldForReviewError as error:
            assert gain > 1
            return error.contribution_id
        assert gain == 1
        return receipt.contribution_id

    return send


@pytest.fixture
def part_types(admin_client, send_rows):
    names = [f"part-{next(SEQUENCES)}" for _ in range(2)]
    for name in names:
        admin_client.create_part_type(name, 16, 5000)
        send_rows(name, "healthy", row_count=300)
    return names


def list_ids(items):
    return sorted(item.get("receipt", item)["contribution_id"] for item in items)


def test_an_image_link_is_listed_while_held_and_traced_once_approved(
    admin_cli, admin_client, part_types, create_rows
):
    door, url = part_types[0], "http://images.plant-7/A-1042.png"
    np.save("part.npy", 1000 * create_rows(50, 1))
    arguments = "contribute", door, "part.npy", "--station-id", "p07-s1", "--image-url"
    assert "expected an http or https URL" in admin_cli.read_error(*arguments, "file:///A.png")
    admin_cli.run_command(*arguments, url)
    (held,) = admin_client.list_held_contributions(door)
    assert url in admin_cli.read_text("contributions", "parts", door, held.contribution_id)

    admin_client.wait_until_published(admin_client.approve_contribution(door, held.contribution_id))
    (approval,) = admin_cli.read_json("contributions", "parts", door, held.contribution_id)
    assert approval["image_url"] == url
    vector_id = admin_client.get_contribution(door, held.contribution_id).first_vector_id
    assert url in admin_cli.read_text("contributions", "trace", door, vector_id)


def test_one_command_approves_a_plant_or_a_time_range(admin_cli, part_types, send_rows):
    door, hood = part_types
    plant_ids = [send_rows(door, "p07-s1", 1000), send_rows(hood, "p07-s2", 1000)]
    early_id, since = send_rows(door, "p70-s1", 10**5), format_now()
    ranged_id, until = send_rows(door, "p70-s2", 10**5), format_now()
    late_id = send_rows(door, "p70-s3", 10**5)
    text = admin_cli.read_text("review", "list", hood)
    assert plant_ids[1] in text and plant_ids[0] not in text and "unlike the accepted" in text

    approved = admin_cli.read_json("review", "approve", "--station-id", "p07-*")
    assert list_ids(approved) == sorted(plant_ids)
    arguments = ("review", "approve", door, "--since", since, "--until", until)
    assert ranged_id in admin_cli.read_text(*arguments)
    assert admin_cli.read_text(*arguments) == "No held upload matches.\n"
    assert admin_cli.read_json(*arguments) == []
    assert list_ids(admin_cli.read_json("review", "list", door)) == sorted([early_id, late_id])

    admin_cli.read_text("review", "reject", door, early_id, "--reason", "wrong gain")
    assert "wrong gain" in admin_cli.read_error("review", "approve", door, early_id)
    assert "wrong gain" in admin_cli.read_error("contributions", "show", door, early_id)
    result = admin_cli.run_command("review", "approve", door, early_id, late_id)
    assert result.exit_code == 1 and late_id in result.output and early_id in result.error_output


def test_rejection_of_a_selection_needs_confirmation(admin_cli, part_types, send_rows, monkeypatch):
    door = part_types[0]
    held_ids = sorted(send_rows(door, "p08-s1", 1000) for _ in range(2))
    arguments = ("review", "reject", door, "--all")
    for standard_input in (io.StringIO("y\n"), Terminal("n\n")):
        monkeypatch.setattr("sys.stdin", standard_input)
        result = admin_cli.run_command(*arguments)
        assert result.exit_code == 1 and "nothing was changed" in result.error_output
        assert held_ids[0] in result.output
    assert list_ids(admin_cli.read_json("review", "list", door)) == held_ids
    monkeypatch.setattr("sys.stdin", Terminal("y\n"))
    admin_cli.read_text(*arguments)
    assert admin_cli.read_json("review", "list", door) == []


@pytest.mark.parametrize("answer", ["y\n", "n\n", None])
def test_a_rejection_offers_to_retract_the_recent_uploads(
    admin_cli, admin_client, part_types, send_rows, monkeypatch, answer
):
    door = part_types[0]
    accepted_id, held_id = send_rows(door, "p11-s1"), send_rows(door, "p11-s1", 1000)
    assert accepted_id in admin_cli.read_text("review", "list", door)
    monkeypatch.setattr("sys.stdin", Terminal(answer) if answer else io.StringIO("y\n"))
    result = admin_cli.run_command("review", "reject", door, held_id, "--reason", "lamp")
    assert result.exit_code == 0 and accepted_id in result.output
    if answer != "y\n":
        assert admin_client.get_contribution(door, accepted_id).retraction is None
        send_rows(door, "p11-s1")  # after the repair
        command = result.error_output.partition("  refbank ")[2].split()
        assert admin_cli.run_command(*command).exit_code == 0
    (retracted,) = (r for r in admin_client.find_contributions(door) if r.retracted_version)
    assert (retracted.receipt.contribution_id, retracted.retraction.reason) == (accepted_id, "lamp")


@pytest.mark.parametrize("command", ["review approve", "review reject", "contributions retract"])
@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ([], "in one way"),
        (["door"], "in one way"),
        (["door", "id", "--station-id", "s1"], "in one way"),
        (["--station-id", ""], "empty"),
        (["--since", "2027-01-08T06:00"], "with its zone"),
        (["--until", "yesterday"], "with its zone"),
        (["--since", "2027-01-08T06:00Z", "--until", "2027-01-08T06:00+01:00"], "not before"),
        (["no-such-part", "--station-id", "s1"], "does not exist"),
    ],
)
def test_ambiguous_selection_is_refused(admin_cli, command, arguments, expected):
    reason = [] if "approve" in command else ["--reason", "test"]
    assert expected in admin_cli.read_error(*command.split(), *arguments, *reason)


def test_contribute_says_what_is_held_and_can_skip_the_review(
    admin_cli, admin_client, part_types, create_rows, monkeypatch
):
    monkeypatch.setattr(contribute, "CHUNK_BYTES", 100 * 16 * 4)
    rows = create_rows(300, 7) * np.repeat([1000, 1, 1000], 100)[:, None]
    np.save("rows.npy", rows)
    arguments = ("contribute", part_types[0], "rows.npy")
    line = admin_cli.read_error(*arguments)
    assert "0 of the 3 contributions" in line and "held for review" in line
    assert "--skip-review" in line
    assert len(admin_client.list_held_contributions(part_types[0])) == 3
    assert len(admin_cli.read_json(*arguments, "--skip-review")["receipts"]) == 3
    assert admin_client.list_held_contributions(part_types[0]) == []
    assert admin_client.score_patches(part_types[0], rows).distances.max() == 0


def test_one_command_retracts_a_station_or_a_time_range(
    admin_cli, admin_client, part_types, send_rows
):
    door, hood = part_types
    station_ids = [send_rows(name, "p09-s1") for name in (door, door, hood)]
    send_rows(door, "p09-s1", 1000)
    send_rows(door, "p09-s10")
    since, ranged_ids = format_now(), [send_rows(name, "p10-s1") for name in part_types]
    retract = ("contributions", "retract", "--reason", "wrong lens")

    preview = admin_cli.run_command(*retract, "--station-id", "p09-s1")
    assert preview.exit_code == 1 and "--yes to retract these 3" in preview.error_output
    assert "1 matching uploads are held" in preview.error_output and hood in preview.output
    assert not any(record.retraction for record in admin_client.find_contributions(door))
    records = admin_cli.read_json(*retract, "--station-id", "p09-s1", "--yes")
    assert list_ids(records) == sorted(station_ids)
    assert all(record["retracted_version"] for record in records)
    assert "already retracted" in admin_cli.read_text(*retract, "--station-id", "p09-s1")
    assert "no acknowledged" in admin_cli.read_error(*retract, "--station-id", "P09-s1")

    assert (
        list_ids(admin_cli.read_json(*retract, door, "--since", since, "--yes")) == ranged_ids[:1]
    )
    assert admin_client.get_manifest(door).row_count == 400


def test_retraction_includes_unpublished_contributions(cli, tmp_path, send_rows):
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}
    with LocalCluster(tmp_path / "cluster", 3, environment=environment) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16)
        armed_path = tmp_path / "publish-after-tree.stop"
        armed_path.touch()
        ids = [send_rows("door", "s1", client=client)]
        while armed_path.exists():  # The merger stops, so nothing is published until a takeover.
            time.sleep(0.05)
        ids.append(send_rows("door", "s1", client=client))
        options = ("--station-id", "s1", "--reason", "test", "--yes", "--no-wait")
        options += ("--config", cluster.client_config_path)
        assert list_ids(cli.read_json("contributions", "retract", *options)) == sorted(ids)


def test_a_confirmed_selection_prints_one_json_value(admin_cli, part_types, send_rows, monkeypatch):
    door = part_types[0]
    for command, station_id, gain in [
        (("contributions", "retract"), "p31-s1", 1),
        (("review", "reject"), "p32-s1", 1000),
    ]:
        send_rows(door, station_id, gain)
        monkeypatch.setattr("sys.stdin", Terminal("y\n"))
        result = admin_cli.run_command(
            *command, door, "--station-id", station_id, "--reason", "r", "--json"
        )
        assert len(json.loads(result.output)) == 1
        assert station_id in result.error_output


@pytest.mark.parametrize("step", ["retract_contributions", "reject_contribution"])
def test_an_interrupted_rejection_still_retracts_the_recent_uploads(
    admin_cli, admin_client, part_types, send_rows, monkeypatch, step
):
    def fail_step(*_, **__):
        raise errors.UnavailableError("interrupted")

    name = part_types[0]
    accepted_id = send_rows(name, "faulty")
    send_rows(name, "faulty", gain=1000)
    arguments = ("review", "reject", name, "--station-id", "faulty", "--yes", "--retract-recent")
    with monkeypatch.context() as patch:
        patch.setattr(Client, step, fail_step)
        assert admin_cli.run_command(*arguments).exit_code == 1
    admin_cli.read_text(*arguments)
    assert admin_client.get_contribution(name, accepted_id).retraction is not None
    assert admin_client.list_held_contributions(name) == []


def test_a_withdrawal_warns_of_near_copies_until_they_are_kept(
    admin_cli, admin_client, empty_part_type, create_rows
):
    defect, name = 9 * np.eye(1, 16, dtype=np.float32), empty_part_type
    for station_id, rows in [("seed", create_rows(500, 1)), ("b", defect + 0.01), ("a", defect)]:
        options = {"station_id": station_id, "sequence": 1, "skip_review": True}
        admin_client.wait_until_published(admin_client.submit_contribution(name, rows, **options))
    result = admin_cli.run_command("contributions", "withdraw", name, 501, "--reason", "x", "--yes")
    assert result.exit_code == 0
    assert f"They come from b; see `refbank review copies {name}`" in result.error_output
    (copy,) = admin_cli.read_json("review", "copies", name)
    assert (copy["part_type"], copy["vector_id"], copy["removed_vector_id"]) == (name, 500, 501)
    assert copy["contribution_id"] in admin_cli.read_text("review", "copies", name)
    command = "review", "keep", name, copy["contribution_id"]
    assert admin_cli.read_json(*command, "--reason", "normal") == [copy]
    assert admin_cli.read_text("review", "copies", name) == "No near copy awaits a review.\n"
    records = admin_cli.read_json("contributions", "list", name, "--sort", "novelty")
    assert [record["receipt"]["station_id"] for record in records] == ["b", "seed", "a"]


def test_a_station_that_is_out_of_service_is_forgotten(admin_cli, admin_client, empty_part_type):
    subject = f"{empty_part_type}/old-pc"
    report = StationReport(session_id="a", scoring="local", has_young_bank=True)
    admin_client.send_station_report(empty_part_type, "old-pc", report)
    assert subject in [problem.subject for problem in admin_client.get_status().problems]
    assert "no report" in admin_cli.read_error("part-type", "forget-station", empty_part_type, "x")
    admin_cli.read_text("part-type", "forget-station", empty_part_type, "old-pc")
    assert subject not in [problem.subject for problem in admin_client.get_status().problems]
