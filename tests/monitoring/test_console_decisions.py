"""A reviewer completes each job in the console of a real cluster."""

import contextlib
import email.utils
import http.server
import itertools
import re
import threading
import time

import msgspec
import numpy as np
import pytest
from playwright.sync_api import Error, expect

from refbank import Station
from refbank.errors import HeldForReviewError
from refbank.protocol.stations import StationReport
from refbank.protocol.verdicts import COUNTER_COUNT, HOUR_SECONDS, Tally, TallyBatch
from refbank.testing.waiting import wait_until

MARKUP = '<img src=x onerror="alert(1)"> & "Größe"'
NUMBERS = itertools.count(1)


class Bank:
    """A new part type with one healthy contribution."""

    def __init__(self, client):
        self.client, self.name = client, f"door-{next(NUMBERS)}"
        self.path, self._rng = f"/part-types/{self.name}", np.random.default_rng(0)
        client.create_part_type(self.name, dimension=8, capacity=5000)
        self.first_id = self.publish_rows("p01-s01", self.sample_rows(400))
        self.hour = int(time.time() // HOUR_SECONDS)

    def sample_rows(self, count, gain=1):
        return (gain * self._rng.normal(size=(count, 8))).astype(np.float32)

    def publish_rows(self, station_id, rows):
        options = {"station_id": station_id, "sequence": next(NUMBERS), "skip_review": True}
        receipt = self.client.submit_contribution(self.name, rows, **options)
        self.version = self.client.wait_until_published(receipt)
        return receipt.contribution_id

    def hold_upload(self, station_id, gain=1000):
        rows, sequence = self.sample_rows(100, gain), next(NUMBERS)
        with pytest.raises(HeldForReviewError) as caught:
            self.client.submit_contribution(
                self.name, rows, station_id=station_id, sequence=sequence
            )
        return caught.value.contribution_id

    def list_held_ids(self):
        return [item.contribution_id for item in self.client.list_held_contributions(self.name)]

    def list_decisions(self):
        entries = self.client.list_audit_entries(self.name)
        return [(entry.action, entry.reason) for entry in entries if entry.author == "a-reviewer"]

    def report_counts(self, station_id, *fail_counts, part_count=1000):
        """`fail_counts` are those of the last hours. Only the current one is on version 2."""
        tallies = []
        for age, count in enumerate(reversed(fail_counts)):
            counters = (part_count - count, count, *[0] * (COUNTER_COUNT - 2))
            tallies.append(Tally(self.hour - age, 1, 1 if age else 2, counters))
        report = StationReport(session_id="a", tallies=TallyBatch(1, tuple(tallies)))
        self.client.send_station_report(self.name, station_id, report)

    def get_stable(self):
        return self.client.get_channel(self.name, "stable")


@pytest.fixture
def bank(admin_client):
    return Bank(admin_client)


def test_a_held_upload_is_inspected_approved_and_retracted(
    console, page, shared_cluster, bank, tmp_path
):
    url = 'http://images.plant-7.example/A.png?q="><b>'
    with Station(bank.client, bank.name, station_id="p07-s03", state_directory=tmp_path) as station:
        patches = bank.sample_rows(100, 1000)
        station.add_approved_patches(patches, part_id=MARKUP, operator="Ana", image_url=url)
        assert station.sync_contributions() == []
    (identifier,) = bank.list_held_ids()
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))

    console.sign_in(shared_cluster, role="reviewer", part_types=[bank.name])
    console.find_problems("uploads_held").get_by_role("link").click()
    expect(console.find_cells("held uploads", "Station")).to_have_text(["p07-s03"])
    expect(console.find_cells("held uploads", "Why")).to_contain_text(["unlike the accepted rows"])
    console.click_link(identifier[:8])
    expect(console.find_cells("approved parts", "Part")).to_have_text([MARKUP])
    link = page.get_by_role("link", name="Open on images.plant-7.example")
    expect(link).to_have_attribute("href", "http://images.plant-7.example/A.png?q=%22%3E%3Cb%3E")
    expect(link).to_have_attribute("rel", "noopener noreferrer")

    console.submit_decision("Approve…", "  ")
    expect(page.locator("dialog textarea:invalid")).to_be_focused()
    page.keyboard.type(MARKUP)
    console.wait_for_refreshes()
    assert bank.list_held_ids() == [identifier]
    page.keyboard.press("Tab")
    page.keyboard.press("Enter")
    console.wait_for_outcome("Approved 1 upload.")
    expect(console.find_fact("State")).to_have_text("in the bank")
    expect(link).to_be_visible()

    console.submit_decision("Retract…", "it shows a crack")
    expect(console.find_fact("First version without it")).to_have_text(re.compile(r"^\d+$"))
    assert bank.client.get_contribution(bank.name, identifier).retracted_version
    assert bank.list_decisions() == [("approval", MARKUP), ("retraction", "it shows a crack")]

    page.get_by_label("Cluster").get_by_role("link", name="Audit log").click()
    page.get_by_role("searchbox").fill("a-reviewer")
    reasons = console.find_cells("audit entries", "Reason")
    expect(reasons).to_have_text(["it shows a crack", MARKUP])
    console.assert_fits_every_width()
    assert page.locator("main img").count() == 0
    assert all("127.0.0.1" in item for item in requested_urls)


def test_a_plants_uploads_are_rejected_on_a_phone(console, page, shared_cluster, bank):
    accepted_id = bank.publish_rows("p07-s01", bank.sample_rows(50))
    rejected_ids = [bank.hold_upload(f"p07-s0{index}") for index in (1, 2)]
    kept_ids = [bank.hold_upload("p08-s01")]
    page.set_viewport_size({"width": 390, "height": 800})
    console.sign_in(shared_cluster, "/held", role="reviewer")
    page.get_by_role("searchbox").fill(f"p07- {bank.name}")
    page.get_by_role("button", name="Reject these 2 uploads").click()
    kept_ids.append(bank.hold_upload("p07-s03"))  # The reviewer has not seen it.
    expect(console.find_cells("held uploads", "Upload")).to_have_count(3)
    page.get_by_label("Reason").fill("not divided by 255")
    page.get_by_label("Also retract the 1 contribution").check()
    page.get_by_role("button", name="Reject", exact=True).click()
    console.wait_for_outcome("Retracted 1 contribution. Rejected 2 uploads.")
    assert bank.list_held_ids() == kept_ids
    assert bank.client.get_contribution(bank.name, accepted_id).retraction
    assert not bank.client.get_contribution(bank.name, bank.first_id).retraction
    console.open_view(f"{bank.path}/contributions/{rejected_ids[0]}")
    expect(console.find_fact("State")).to_have_text("rejected")
    expect(console.find_fact("Reason")).to_have_text("not divided by 255")


def test_the_bulk_buttons_leave_out_other_pages_and_later_arrivals(
    console, page, shared_cluster, bank
):
    identifiers = [bank.hold_upload(f"p07-s{index:02}") for index in range(26)]
    console.sign_in(shared_cluster, f"{bank.path}/held", role="reviewer")
    page.get_by_role("button", name="Approve these 25 uploads").click()
    expect(page.get_by_role("dialog").get_by_role("listitem")).to_have_count(25)
    console.assert_fits_every_width()
    page.get_by_label("Reason").fill("a new lens")
    page.get_by_role("button", name="Approve", exact=True).click()
    console.wait_for_outcome("Approved 25 uploads.")
    assert bank.list_held_ids() == identifiers[25:]

    later_id = bank.hold_upload("p09-s01", gain=10**7)
    expect(page.get_by_role("button", name="Include 1 new upload")).to_be_visible()
    console.submit_decision("Reject this upload", "not divided by 255")
    console.wait_for_outcome("Rejected 1 upload.")
    assert bank.list_held_ids() == [later_id]
    page.get_by_role("button", name="Include 1 new upload").click()
    expect(page.get_by_role("button", name="Approve this upload")).to_be_visible()


def test_a_search_of_held_uploads_selects_no_other_station(console, page, shared_cluster, bank):
    for station_id in ("p07-s01", "p01-s1", "p01-s10", "xp01-s1"):
        bank.hold_upload(station_id)
    console.sign_in(shared_cluster, f"{bank.path}/held", role="reviewer")
    expect(console.find_cells("held uploads", "Why").first).to_contain_text("p01-s01")
    plant = ["p01-s1", "p01-s10"]
    for text, expected in ("p01-", plant), ("p01-s1", plant[:1]), ("p01-*", plant):
        page.get_by_role("searchbox").fill(text)
        expect(console.find_cells("held uploads", "Station")).to_have_text(expected)


def test_a_failed_decision_says_so_and_only_its_rest_is_repeated(
    console, page, shared_cluster, bank
):
    def fail_second_request(route):
        paths.append(route.request.url.split("/")[-2])
        route.abort() if len(paths) == 2 else route.continue_()

    identifiers, paths = [bank.hold_upload(f"s{index}") for index in range(3)], []
    page.route("**/approval?*", fail_second_request)
    console.sign_in(shared_cluster, f"{bank.path}/held", role="reviewer")
    console.submit_decision("Approve these 3 uploads", "a new lens")
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text("1 of 3 requests succeeded")
    expect(dialog).to_contain_text("It may have been applied")
    bank.client.reject_contribution(bank.name, identifiers[1], reason="a colleague was faster")
    dialog.get_by_role("button", name="Approve").click()
    expect(dialog).to_contain_text("2 of 3 requests succeeded")
    expect(dialog).to_contain_text("a colleague was faster")
    assert paths == [identifiers[index] for index in (0, 1, 1, 2)]
    page.keyboard.press("Escape")
    expect(page.locator("main")).to_contain_text("No upload awaits a review.")


@pytest.mark.parametrize("status", [None, 500, 502, 504])
def test_an_applied_decision_without_a_confirmation_is_not_reported_as_failed(
    console, page, shared_cluster, bank, status
):
    identifiers, routes = [bank.hold_upload("s1")], []
    page.route("**/rejection", lambda route: routes.append(route))
    console.sign_in(shared_cluster, f"{bank.path}/held", role="reviewer")
    console.submit_decision("Reject this upload", "a broken lamp")
    wait_until(lambda: page.title() and routes)
    bank.client.reject_contribution(bank.name, identifiers[0], reason="a broken lamp")
    if status is None:
        page.keyboard.press("Escape")
        page.keyboard.press("Escape")
        expect(page.get_by_role("dialog")).to_have_count(0)
        routes[0].abort()
    else:
        routes[0].fulfill(status=status, body="an error of a proxy")
        expect(page.get_by_role("dialog")).to_contain_text("The outcome is unknown.")
        page.get_by_role("button", name="Close").click()
    console.wait_for_outcome("It may have been applied")
    assert "It failed" not in page.locator("body").inner_text()


def test_closing_the_dialog_stops_a_bulk_decision(console, page, shared_cluster, bank):
    identifiers, routes = [bank.hold_upload(f"s{index}") for index in range(3)], []
    page.route("**/rejection", lambda route: route.continue_() if routes else routes.append(route))
    console.sign_in(shared_cluster, f"{bank.path}/held", role="reviewer")
    console.submit_decision("Reject these 3 uploads", "a broken lamp")
    wait_until(lambda: page.title() and routes)
    page.keyboard.press("Escape")
    console.wait_for_outcome("Waiting for the outcome of the 1 request already sent")
    routes[0].continue_()
    console.wait_for_outcome("1 of 3 requests succeeded. Not sent: 2. Rejected 1 upload.")
    assert bank.list_held_ids() == identifiers[1:]


@pytest.mark.parametrize("verb", ["Approve", "Reject"])
def test_an_outcome_names_the_uploads_that_a_colleague_has_decided(
    console, page, shared_cluster, bank, verb
):
    identifiers = [bank.hold_upload(f"s{index}") for index in range(3)]
    console.sign_in(shared_cluster, f"{bank.path}/held", role="reviewer")
    page.get_by_role("button", name=f"{verb} these 3 uploads").click()
    decide = getattr(bank.client, f"{verb.lower()}_contribution")
    decide(bank.name, identifiers[1], reason="a colleague was faster")
    page.get_by_label("Reason").fill("a new lens")
    page.get_by_role("button", name=verb, exact=True).click()
    participle = f"{verb.removesuffix('e')}ed"
    console.wait_for_outcome(
        f"{participle} 2 uploads. 1 upload had already been {participle.lower()} by admin"
    )
    assert len(bank.list_decisions()) == 2


@pytest.mark.parametrize("button", ["Retract…", "Promote version", "Switch to auto"])
def test_an_outcome_says_that_a_colleague_has_made_the_same_decision(
    console, page, shared_cluster, bank, button
):
    client, name, options = bank.client, bank.name, {"reason": "a colleague was faster"}
    client.set_promotion_policy(name, "manual")
    identifier = bank.publish_rows("p04-s02", bank.sample_rows(5))
    tab, decide, argument = {
        "Retract…": (f"contributions/{identifier}", client.retract_contribution, identifier),
        "Promote version": ("release", client.promote_version, bank.version),
        "Switch to auto": ("release", client.set_promotion_policy, "auto"),
    }[button]
    console.sign_in(shared_cluster, f"{bank.path}/{tab}", role="reviewer")
    page.get_by_role("button", name=button).click()
    decide(name, argument, **options)
    page.get_by_label("Reason").fill("complaint 311")
    page.locator("dialog button").first.click()
    console.wait_for_outcome("by admin, so the audit log lacks your reason")
    assert bank.list_decisions() == []


def test_a_candidate_is_compared_repaired_and_promoted(console, page, shared_cluster, bank):
    client, name = bank.client, bank.name
    for index in range(5):
        client.add_evaluation_part(name, bank.sample_rows(20), part_id=f"G-{index}", label="good")
    defects = {"crack": bank.sample_rows(2) + 20, MARKUP: bank.sample_rows(2) - 20}
    for text, patches in defects.items():
        client.add_evaluation_part(
            name, patches, part_id=text, label="defective", defect_class=text
        )
    console.sign_in(shared_cluster, f"{bank.path}/release", role="reviewer")
    console.submit_decision("Switch to manual", "complaint 311")
    console.wait_for_outcome("The policy is manual.")
    stable_version, view = bank.get_stable().version, page.locator("main")

    console.open_view("/")
    culprit_id = bank.publish_rows("p04-s02", defects[MARKUP])
    console.click_link("Part types to promote")
    page.locator(f'tr[data-key="{name}"] [data-label="Unpromoted"] a').click()
    expect(view).to_contain_text("The gate blocks. 1 protected defect would pass.")
    expect(console.find_cells("blocking defects", "Defect")).to_have_text([MARKUP])
    found = page.locator('tr[data-key="Defects found"] td')
    expect(found).to_have_text(["2 of 2 (100.0%)", "1 of 2 (50.0%)", "worse"])
    expect(console.find_cells("changed verdicts", "Change")).to_have_text(["now missed"])
    expect(console.find_cells("contributions", "Station")).to_have_text(["p04-s02"])
    expect(page.locator(".scores circle")).to_have_count(14)
    console.assert_fits_every_width()
    console.submit_decision("Promote version", "by mistake")
    expect(page.locator("dialog input:invalid")).to_be_focused()
    page.get_by_role("button", name="Cancel").click()

    console.find_cells("blocking defects", "Covered by").get_by_role("link").click()
    console.submit_decision("Retract…", "a defect was approved")
    console.wait_for_outcome("Retracted.")
    repaired_version = client.wait_until_retracted(name, culprit_id)
    page.go_back()
    expect(view).to_contain_text("The gate blocks.")  # The URL has kept the candidate.
    console.click_link(f"Compare version {repaired_version}")
    expect(view).to_contain_text("The gate passes.")
    expect(found).to_have_text(["2 of 2 (100.0%)", "2 of 2 (100.0%)", ""])
    assert bank.get_stable().version == stable_version

    bank.publish_rows("p04-s02", defects["crack"])
    expect(view).to_contain_text("There is a newer version.")
    console.submit_decision(f"Promote version {repaired_version}", "validated on line 4")
    console.wait_for_outcome(f"Version {repaired_version} of {name} is promoted.")
    assert bank.get_stable().version == repaired_version

    expect(console.find_cells("blocking defects", "Defect")).to_have_text(["crack"])
    console.submit_decision(f"Promote version {bank.version}", "released", option=True)
    expect(console.find_fact("Promoted")).to_contain_text("by a-reviewer: released")
    actions = [action for action, _ in bank.list_decisions()]
    assert actions == ["promotion_policy", "retraction", "promotion", "promotion"]


def test_a_defect_that_is_protected_after_the_comparison_blocks_the_promotion(
    console, page, shared_cluster, bank
):
    client, name, defect = bank.client, bank.name, bank.sample_rows(2) + 20
    client.set_promotion_policy(name, "manual")
    stable_version = bank.version
    bank.publish_rows("p04-s02", defect)
    console.sign_in(shared_cluster, f"{bank.path}/release", role="reviewer")
    expect(page.locator("main")).to_contain_text("The gate has nothing to check")
    page.get_by_role("button", name="Promote version").click()
    client.add_evaluation_part(name, bank.sample_rows(20), part_id="G-1", label="good")
    client.add_evaluation_part(name, defect, part_id="A-1042", label="defective")
    page.get_by_label("Reason").fill("nothing to check")
    page.get_by_role("button", name="Promote", exact=True).click()
    expect(page.get_by_role("dialog")).to_contain_text("would pass: A-1042")
    expect(page.locator("main")).to_contain_text("The gate blocks.")
    assert bank.get_stable().version == stable_version


def test_an_override_accepts_only_the_defects_that_its_dialog_lists(
    console, page, shared_cluster, bank
):
    client, name, rows = bank.client, bank.name, bank.sample_rows(2) + 20
    client.set_promotion_policy(name, "manual")
    stable_version = bank.version
    client.add_evaluation_part(name, bank.sample_rows(20), part_id="G-1", label="good")
    client.add_evaluation_part(name, rows[:1], part_id="bad-0", label="defective")
    bank.publish_rows("p04-s02", rows)
    console.sign_in(shared_cluster, f"{bank.path}/release", role="reviewer")
    expect(page.locator("main")).to_contain_text("1 protected defect would pass")
    page.get_by_role("button", name="Promote version").click()
    client.renew_defect_threshold(name, "p04-s02", threshold=5, threshold_cap=5)
    client.register_defect(name, "p04-s02", "dent-17", rows[1:])
    page.get_by_label("Reason").fill("bad-0 is a good part")
    page.get_by_role("checkbox").check()
    page.get_by_role("button", name="Promote", exact=True).click()
    expect(page.get_by_role("dialog")).to_contain_text("would pass: dent-17")
    expect(page.locator("main")).to_contain_text("2 protected defects would pass")
    assert bank.get_stable().version == stable_version


def test_a_colleagues_promotion_does_not_replace_the_candidate(console, page, shared_cluster, bank):
    bank.client.set_promotion_policy(bank.name, "manual")
    bank.publish_rows("p04-s02", bank.sample_rows(5))
    compared = bank.version
    bank.publish_rows("p04-s02", bank.sample_rows(5))
    console.sign_in(shared_cluster, f"{bank.path}/release?version={compared}", role="reviewer")
    expect(page.get_by_role("button", name=f"Promote version {compared}")).to_be_visible()
    bank.client.promote_version(bank.name, compared, reason="a colleague was faster")
    expect(page.locator("main")).to_contain_text(f"Version {compared} is stable now.")
    expect(page.get_by_role("button", name="Promote version")).to_have_count(0)
    console.click_link(f"Compare version {bank.version}")
    expect(page.get_by_role("button", name=f"Promote version {bank.version}")).to_be_visible()


def test_a_suspension_is_shown_beside_the_gate(console, page, shared_cluster, bank):
    channel = msgspec.to_builtins(bank.get_stable()) | {
        "is_suspended": True,
        "awaits_decisions": True,
    }
    page.route("**/channels/stable", lambda route: route.fulfill(json=channel))
    console.sign_in(shared_cluster, f"{bank.path}/release", role="reviewer")
    expect(page.locator("main")).to_contain_text("Promotions are suspended.")
    with page.expect_request("**/promotion-policy") as request:
        console.submit_decision("Resume auto", "the defects are registered again")
    assert request.value.post_data_json["policy"] == "auto"
    console.wait_for_outcome("The policy is auto.")


def test_a_jump_in_rejects_is_traced_to_its_plant_version_and_hour(
    console, page, shared_cluster, bank
):
    def expect_rates(heading, keys, rates):
        table = f"reject rates by {heading.lower()}"
        expect(console.find_cells(table, heading)).to_have_text(keys)
        expect(console.find_cells(table, "Rejected")).to_have_text(rates)

    for station_id in ("p01-s01", "p02-s01", "p03-s01"):
        bank.report_counts(station_id, 20, 20, 20)
    bank.report_counts("p04-s01", 25, 25, 310)
    console.sign_in(shared_cluster, part_types=[bank.name])
    console.find_problems("reject_rate_jump").get_by_role("link").click()
    expect_rates("Version", ["2", "1"], ["31.0%", "2.5%"])
    hours = page.get_by_role("img", name="Reject rate by hour").locator(".column:has(rect + rect)")
    expect(hours).to_contain_text(["2.5%, 25 of 1,000", "2.5%, 25 of 1,000", "31.0%, 310 of 1,000"])
    heights = [float(mark.get_attribute("height")) for mark in hours.locator("rect + rect").all()]
    assert heights[2] / heights[0] == pytest.approx(310 / 25)

    console.click_link("Plant p04")  # It removes the filter.
    expect_rates("Plant", ["p04", "p01", "p02", "p03"], ["12.0%", "2.0%", "2.0%", "2.0%"])
    console.assert_fits_every_width()
    page.locator('[data-key="Rejects by version"] summary').click()
    console.find_cells("reject rates by version", "Version").get_by_text("2").click()
    expect_rates("Plant", ["p04", "p01", "p02", "p03"], ["31.0%", "2.0%", "2.0%", "2.0%"])
    console.click_link("p04-s01")
    expect(console.find_fact("Parts")).to_have_text("3,000")
    page.get_by_label("Cluster").get_by_role("link", name="Reject rates").click()
    expect_rates("Part type", [bank.name], ["4.5%"])


def test_a_rising_plant_and_station_lead_their_tables(console, page, shared_cluster, bank):
    bank.report_counts("p01-s01", *[60] * 22)
    bank.report_counts("p02-s01", *[0] * 21, 1, part_count=2)  # Chance explains one reject.
    bank.report_counts("p04-s01", *[10] * 20, 150, 300)
    console.sign_in(shared_cluster, part_types=[bank.name])
    for path, heading, keys in [
        ("/rejects", "Plant", ["p04", "p01", "p02"]),
        ("/rejects?period=7d", "Plant", ["p04", "p01", "p02"]),
        (f"{bank.path}/rejects", "Station", ["p04-s01", "p01-s01", "p02-s01"]),
    ]:
        console.open_view("/nodes")
        expect(page.locator("h1")).to_have_text("Nodes")
        console.open_view(path)
        table = f"reject rates by {heading.lower()}"
        expect(console.find_cells(table, heading)).to_have_text(keys)
        expect(console.find_cells(table, "Rising")).to_have_text([re.compile("▲ from"), "", ""])
        expect(console.find_cells(table, "Last 2 hours").nth(1)).to_have_text("6.0%")


def test_counts_show_the_time_at_which_they_were_read(console, page, shared_cluster, bank):
    def advance_status_clock(route):
        """The node answers as if five minutes had passed."""
        headers = {"Date": email.utils.formatdate(time.time() + 300, usegmt=True)}
        route.fulfill(json=status, headers=headers)

    bank.report_counts("p01-s01", 20)
    console.sign_in(shared_cluster, "/rejects", part_types=[bank.name])
    rates = console.find_cells("reject rates by plant", "Rejected")
    expect(rates).to_have_text(["2.0%"])
    response = page.wait_for_event("response", lambda item: item.url.endswith("/v1/status"))
    status, routes = response.json(), []
    page.route("**/verdict-counts?*", lambda r: r.continue_() if routes else routes.append(r))
    wait_until(lambda: page.title() and routes)
    stalled_at = time.time()
    page.route("**/v1/status", advance_status_clock)
    bank.report_counts("p01-s02", 900)
    expect(page.locator(".age")).to_contain_text(re.compile(r"Oldest data: .*, \d+ min ago"))
    assert console.read_data_time() <= stalled_at
    routes[0].continue_()
    expect(rates).to_have_text(["46.0%"])
    expect(page.locator(".age")).to_have_count(0)


def test_counts_say_what_they_may_lack(console, page, shared_cluster, bank):
    errors = {"p01-s01": MARKUP}
    counts = {"rows": [], "is_partial": True, "restored_at": time.time(), "station_errors": errors}
    page.route("**/verdict-counts?*", lambda route: route.fulfill(json=counts))
    console.sign_in(shared_cluster, f"{bank.path}/rejects")
    view = page.locator("main")
    for text in ("no majority", "before the restore", f"{bank.name}/p01-s01: {MARKUP}"):
        expect(view).to_contain_text(text)
    assert "No station has reported" not in view.inner_text()


def test_a_reader_inspects_and_cannot_decide(console, page, shared_cluster, bank):
    identifier = bank.hold_upload("s1")
    console.sign_in(shared_cluster, f"{bank.path}/contributions/{identifier}")
    expect(page.locator("main")).to_contain_text("The upload does not name its parts.")
    for name in ("Approve…", "Reject…"):
        expect(page.get_by_role("button", name=name)).to_be_disabled()
    page.get_by_role("button", name="Reject…").evaluate("button => button.onclick()")
    page.get_by_label("Reason").fill("test")
    page.get_by_role("button", name="Reject", exact=True).click()
    expect(page.get_by_role("dialog")).to_contain_text("role='reader' may not call PUT")
    assert bank.list_held_ids() == [identifier]


def test_only_web_links_are_clickable_whatever_a_node_sends(console, page, shared_cluster, bank):
    urls = ["javascript:alert(1)", " JavaScript:alert(1)//http://a", "data:text/html,a", "/v1/a"]
    approvals = [{"batch_id": index, "image_url": url} for index, url in enumerate(urls)]
    page.route("**/approvals", lambda route: route.fulfill(json=approvals))
    console.sign_in(shared_cluster, f"{bank.path}/contributions/{bank.first_id}")
    images = console.find_cells("approved parts", "Image")
    expect(images).to_have_text(urls)
    assert images.get_by_role("link").count() == 0


@contextlib.contextmanager
def serve_empty_page():
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()


def test_another_site_cannot_decide_with_the_reviewers_credential(
    console, page, shared_cluster, bank
):
    url = f"{shared_cluster.endpoints[0]}/v1{bank.path}/retractions"
    body = f'{{"reason": "test", "contribution_ids": ["{bank.first_id}"]}}'
    script = """([url, body, options]) =>
        fetch(url, { method: "POST", body, credentials: "include", ...options })"""
    console.sign_in(shared_cluster, role="reviewer")
    expect(page.locator("#summary")).to_be_visible()
    with serve_empty_page() as other_site:
        page.goto(other_site)
        with pytest.raises(Error, match="Failed to fetch"):  # The preflight is refused.
            page.evaluate(script, [url, body, {"headers": {"X-Requested-With": "refbank-console"}}])
        page.evaluate(script, [url, body, {"mode": "no-cors"}])
    assert not bank.client.get_contribution(bank.name, bank.first_id).retraction


def test_signing_out_makes_the_browser_forget_the_token(console, page, shared_cluster):
    def read_status_code():
        script = "fetch('/v1/status', { headers: { 'X-Requested-With': 'refbank-console' } })"
        return other_tab.evaluate(f"{script}.then((response) => response.status)")

    console.sign_in(shared_cluster, role="reviewer")
    other_tab = page.context.new_page()
    other_tab.goto(f"{shared_cluster.endpoints[0]}/health")
    assert read_status_code() == 200
    page.get_by_role("button", name="Sign out").click()
    wait_until(lambda: read_status_code() == 401)
    assert page.context.cookies() == []
