"""The status page of a real cluster, in Chromium."""

import io
import re
import shutil

import numpy as np
import psutil
import pytest
from playwright.sync_api import expect, sync_playwright

from refbank import Client
from refbank.errors import HeldForReviewError
from refbank.protocol.stations import StationReport
from refbank.protocol.withdrawals import RowSelection
from refbank.server.cluster.peers import rank_members
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

EXTRACTOR_ID = '<img src="x"><b>ResNet & "Größe"</b>'
LONG_PART_TYPE, LONG_STATION_ID = "W" * 64, "M" * 64
SCORING_NODE = 3
expect.set_options(timeout=120_000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3, scoring_node_count=1) as cluster:
        client, rng = cluster.create_client(), np.random.default_rng(0)
        client.create_part_type("empty", dimension=4)
        client.create_part_type("door", dimension=4, capacity=50, extractor_id=EXTRACTOR_ID)
        client.create_part_type(LONG_PART_TYPE, dimension=4, capacity=50)
        for sequence, (name, station_id, gain) in enumerate(
            [
                ("door", "p01-s01", 1),
                ("door", "p01-s01", 1),
                ("door", "p01-s02", 9),
                ("door", "p02-s01", 1),
                (LONG_PART_TYPE, LONG_STATION_ID, 1),
                (LONG_PART_TYPE, LONG_STATION_ID, 1),
            ]
        ):
            receipt = client.submit_contribution(
                name,
                gain * rng.normal(size=(100, 4)),
                station_id=station_id,
                sequence=sequence,
                extractor_id=EXTRACTOR_ID if name == "door" else None,
                skip_review=True,
            )
            client.wait_until_published(receipt)
        yield cluster


@pytest.fixture(scope="module")
def browser():
    """Every host but the cluster's is unresolvable."""
    path = shutil.which("chromium")
    assert path, "chromium is not on PATH; `make test` provides it"
    arguments = ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=arguments)


@pytest.fixture
def page(browser):
    with browser.new_context(viewport={"width": 1280, "height": 900}) as context:
        page, errors = context.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        # The page refreshes 20 times as often.
        page.add_init_script("const start = setTimeout; setTimeout = (f, ms) => start(f, ms / 20)")
        yield page
        assert errors == []


def open_page(page, cluster, index=0, role="reader"):
    issued = cluster.create_client().create_credential(role, f"a-{role}")
    page.goto(cluster.endpoints[index].replace("://", f"://user:{issued.token}@"))
    return issued.credential


def wait_for_refreshes(page):
    for _ in range(2):  # The second request follows the rendering of the first.
        page.wait_for_event("request", lambda request: request.url.endswith("/v1/status"))


def find_cells(page, section, heading):
    return page.locator(f'#{section} td[data-label="{heading}"]')


def find_problems(page, kind):
    return page.locator(f'#problems [data-key="{kind}"] b')


def send_report(cluster, part_type, station_id, **fields):
    report = StationReport(session_id="a", scoring="cluster", **fields)
    cluster.create_client().send_station_report(part_type, station_id, report)


def test_a_healthy_cluster_is_shown_and_text_stays_text(page, cluster):
    open_page(page, cluster, SCORING_NODE)
    expect(page.locator("#summary")).to_have_text("No problems: all 4 nodes are up")
    expect(find_cells(page, "nodes", "State")).to_have_text(["up"] * 4)
    door = page.locator('article[data-key="door"]')
    expect(door).to_contain_text(f"4 dimensions, extractor {EXTRACTOR_ID}")
    expect(door.locator("dd")).to_contain_text([re.compile("^4, "), "50 of 50"])
    assert len(re.findall(r"[\d.]+,[\d.]+", door.locator("polyline").get_attribute("points"))) == 4
    assert door.locator("img, b").count() == 0
    expect(page.locator('article[data-key="empty"]')).to_contain_text("none yet")


def test_the_most_novel_contribution_comes_first(page, cluster):
    open_page(page, cluster)
    stations = find_cells(page, "contributions", "Station")
    expect(stations).to_have_count(4)  # A first version has no novelty.
    expect(stations.first).to_have_text("p01-s02")
    (record,) = cluster.create_client().find_contributions("door", station_pattern="p01-s02")
    identifiers = find_cells(page, "contributions", "Contribution ID")
    expect(identifiers.first).to_have_text(record.receipt.contribution_id)


def test_a_faulty_majority_of_contributions_leads_until_it_is_removed(page, cluster):
    def publish_rows(station_id, sequence, gain):
        rows = gain * rng.normal(size=(100, 32))
        options = {"station_id": station_id, "sequence": sequence, "skip_review": True}
        receipt = client.submit_contribution("hood", rows, **options)
        client.wait_until_published(receipt)
        return receipt.contribution_id

    client, rng = cluster.create_client(), np.random.default_rng(2)
    client.create_part_type("hood", dimension=32)
    try:
        for index in range(3):
            publish_rows("good", index, 1)
        ids = [publish_rows("faulty", index, 50) for index in range(4)]
        open_page(page, cluster)
        stations = find_cells(page, "contributions", "Station")
        expect(stations).to_have_count(10)
        assert stations.all_inner_texts()[:4] == ["faulty"] * 4
        ratios = find_cells(page, "contributions", "Novelty").all_inner_texts()
        assert all(float(text.split()[0]) > 20 for text in ratios[:4])

        client.retract_contributions("hood", ids[1:], reason="a lamp failed")
        selection = RowSelection(contribution_id=ids[0], row_indices=(0,))
        client.withdraw_rows("hood", [selection], reason="a scratch")
        expect(stations).to_have_count(7)
        expect(find_cells(page, "contributions", "Withdrawn rows")).to_have_text(["1"])
        assert stations.all_inner_texts().index("faulty") == 6
    finally:
        client.retire_part_type("hood")
        client.delete_part_type("hood")


def test_many_part_types_are_searched_and_only_the_shown_ones_are_read(page, tmp_path):
    with LocalCluster(tmp_path, 1) as cluster:
        client = cluster.create_client()
        for index in range(60):
            client.create_part_type(f"view-{index:02}", dimension=4, capacity=50)
        receipt = client.submit_contribution("view-59", np.eye(4), station_id="s", sequence=1)
        client.wait_until_published(receipt)
        open_page(page, cluster)
        expect(page.locator("#part-type-count")).to_contain_text("Showing 48 of 60")
        expect(page.locator('article[data-key="view-59"] polyline')).to_have_count(1)
        page.fill("#part-type-search", "view-58")
        wait_for_refreshes(page)
        expect(page.locator("article h3")).to_have_text(["view-58"])
        expect(find_cells(page, "stations", "Station")).to_have_count(0)
        expect(page.locator("#stations")).not_to_contain_text("loading")


def test_refused_parts_are_a_problem(page, tmp_path):
    def refuse_parts():
        url = f"{cluster.endpoints[0]}/v1/part-types/door/scores?min_version=99"
        token = {"Authorization": f"Bearer {cluster.admin_token}"}
        for _ in range(10):
            assert page.request.post(url, headers=token, data=body.getvalue()).status == 503
        return find_problems(page, "scores_refused").count()

    np.save(body := io.BytesIO(), np.eye(4, dtype=np.float32))
    with LocalCluster(tmp_path, 1) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", dimension=4)
        receipt = client.submit_contribution("door", np.eye(4), station_id="s1", sequence=1)
        client.wait_until_published(receipt)
        open_page(page, cluster)
        wait_until(refuse_parts)


def test_one_list_joins_the_stations_and_a_refresh_keeps_the_search(page, cluster):
    send_report(cluster, "door", "p02-s01", needs_recalibration=True)
    send_report(cluster, "empty", "p02-s02")
    try:
        open_page(page, cluster)
        expect(find_problems(page, "station_needs_recalibration")).to_have_text(["door/p02-s01"])
        expect(find_cells(page, "stations", "Station")).to_have_text(
            ["p02-s01", LONG_STATION_ID, "p01-s01", "p01-s02", "p02-s02"]
        )
        page.get_by_role("searchbox").click()
        page.keyboard.type("P0")
        wait_for_refreshes(page)
        page.keyboard.type("2")
        expect(find_cells(page, "stations", "Station")).to_have_text(["p02-s01", "p02-s02"])
        states = find_cells(page, "stations", "State")
        expect(states).to_have_text(["station needs recalibration", "open"])
        expect(find_cells(page, "stations", "Contributions")).to_have_text(["1", ""])
    finally:
        send_report(cluster, "door", "p02-s01", is_closed=True)
        send_report(cluster, "empty", "p02-s02", is_closed=True)


def test_unknown_problems_are_listed_and_a_refresh_keeps_focus_and_selection(page, cluster):
    problems = [{"kind": "new_kind", "subject": f"s{i}", "message": "<i>x</i>"} for i in range(5)]
    token = {"Authorization": f"Bearer {cluster.admin_token}"}
    status = page.request.get(f"{cluster.endpoints[0]}/v1/status", headers=token)
    page.route(
        "**/v1/status",
        lambda route: route.fulfill(
            json=status.json() | {"problems": problems}, headers={"Date": status.headers["date"]}
        ),
    )
    open_page(page, cluster)
    expect(page.locator("#summary")).to_have_text("5 problems")
    page.get_by_text("2 more").press("Enter")
    find_cells(page, "contributions", "Contribution ID").first.evaluate(
        "cell => getSelection().selectAllChildren(cell)"
    )
    problems.insert(0, {"kind": "other_kind", "subject": "s", "message": "m"})
    expect(page.locator("#summary")).to_have_text("6 problems")
    expect(page.get_by_text("2 more")).to_be_focused()
    expect(page.get_by_text("s4: <i>x</i>")).to_be_visible()
    assert re.fullmatch("[0-9a-f]{32}", page.evaluate("getSelection().toString()"))


def test_long_names_and_a_held_upload_fit_on_a_phone(page, cluster):
    client, rows = cluster.create_client(), np.random.default_rng(1).normal(size=(100, 4))
    with pytest.raises(HeldForReviewError) as caught:
        client.submit_contribution(LONG_PART_TYPE, 1e4 * rows, station_id="faulty", sequence=1)
    send_report(cluster, LONG_PART_TYPE, LONG_STATION_ID, needs_recalibration=True)
    try:
        open_page(page, cluster)
        expect(find_problems(page, "uploads_held")).to_have_text([LONG_PART_TYPE])
        expect(page.locator("#problems")).to_contain_text("1 upload awaits a review; see refbank r")
        expect(find_cells(page, "contributions", "Station")).to_contain_text([LONG_STATION_ID])
        for width in (320, 390, 970, 1280):
            page.set_viewport_size({"width": width, "height": 800})
            assert page.evaluate("document.documentElement.scrollWidth") <= width
    finally:
        send_report(cluster, LONG_PART_TYPE, LONG_STATION_ID, is_closed=True)
        client.reject_contribution(LONG_PART_TYPE, caught.value.contribution_id, reason="test")


def test_a_station_that_does_not_inspect_is_a_problem(page, cluster):
    send_report(cluster, "door", "p01-s01", recent_part_count=50, uninspected_share=0.04)
    send_report(cluster, "door", "p02-s01", recent_part_count=50, uninspected_share=1.0)
    try:
        open_page(page, cluster)
        expect(find_problems(page, "station_not_inspecting")).to_have_text(["door/p02-s01"])
    finally:
        for station_id in "p01-s01", "p02-s01":
            send_report(cluster, "door", station_id, uninspected_share=1.0, is_closed=True)
    expect(find_problems(page, "station_not_inspecting")).to_have_count(0)


def test_the_card_of_a_retired_part_type_says_so(page, cluster):
    client = cluster.create_client()
    client.create_part_type("old", dimension=4)
    client.retire_part_type("old")
    open_page(page, cluster)
    expect(page.locator('article[data-key="old"]')).to_contain_text("Retired")
    expect(page.locator('article[data-key="door"]')).not_to_contain_text("Retired")


def test_a_cut_off_station_stays_a_problem_through_restarts_and_a_failover(page, tmp_path):
    with LocalCluster(tmp_path, 3) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", dimension=4)
        receipt = client.submit_contribution("door", np.eye(4), station_id="s1", sequence=1)
        version = client.wait_until_published(receipt)
        report = StationReport(session_id="a", scoring="local", loaded_version=version)
        client.send_station_report("door", "cut-off", report)
        client.retract_contribution("door", receipt.contribution_id, reason="a defect")
        client.wait_until_retracted("door", receipt.contribution_id)
        paths = [cluster.get_data_directory(index) / "replica-reports-1" for index in range(3)]
        wait_until(lambda: all(path.exists() for path in paths))
        members = [node.member for node in client.get_status().nodes]
        collector_index = members.index(rank_members(members, "reports/door")[0])
        for index in range(3):
            cluster.kill_node(index)
        for index in {0, 1, 2} - {collector_index}:
            cluster.start_node(index)
        with Client([cluster.endpoints[index]], cluster.admin_token) as survivor:
            survivor.get_status(timeout_seconds=120)
        open_page(page, cluster, index)
        expect(find_problems(page, "station_lags_retraction")).to_have_text(["door/cut-off"])
        send_report(cluster, "door", "cut-off", is_closed=True)
        expect(find_problems(page, "station_lags_retraction")).to_have_count(0)


def test_a_refused_token_gives_its_reason(page, cluster):
    open_page(page, cluster, role="station")
    expect(page.get_by_role("alert")).to_contain_text("role='station' may not call GET /")
    response = page.request.get(
        f"{cluster.endpoints[0]}/?sign-in",
        headers={"Accept": "text/html", "Authorization": "Basic dTpw"},
    )
    assert response.headers["www-authenticate"].startswith("Basic")  # It opens the dialog.


def test_a_revoked_token_gives_its_reason(page, cluster):
    credential = open_page(page, cluster)
    expect(page.locator("#summary")).to_contain_text("No problems")
    cluster.create_client().revoke_credential(credential.credential_id)
    expect(page.locator("#summary")).to_contain_text("Health unknown")
    expect(page.get_by_role("alert")).to_contain_text("The token was refused")
    wait_for_refreshes(page)
    assert "revoked" in page.get_by_role("alert").inner_text()


def test_no_cause_is_claimed_for_a_node_that_has_just_failed(page, cluster):
    open_page(page, cluster)
    wait_for_refreshes(page)
    cluster.kill_node(SCORING_NODE)

    def is_shown_as_down():
        text = page.locator("#problems").inner_text()
        assert "sent no report" not in text or "the cause is unknown" in text
        return "answers no heartbeats" in text

    try:
        wait_until(is_shown_as_down)
    finally:
        cluster.start_node(SCORING_NODE)
        cluster.wait_until_ready()


def test_failures_lead_the_page_and_stale_data_keeps_its_time(page, cluster):
    open_page(page, cluster)
    states = find_cells(page, "nodes", "State")
    try:
        psutil.Process(cluster.get_process_id(2)).rlimit(psutil.RLIMIT_FSIZE, (0, 0))
        cluster.kill_node(1)
        expect(find_problems(page, "group_without_majority")).to_have_text(["main"])
        expect(page.locator("#problems")).to_contain_text("(not node-1, node-2)")
        expect(states).to_have_text(["up", "down", "disk not writable", "up"])
        expect(page.locator("#summary")).to_have_text(re.compile(r"\d problems"))
        cluster.kill_node(2)
        expect(find_problems(page, "no_quorum")).to_have_text(["voters"])
        expect(page.locator('article[data-key="door"]')).to_contain_text("unknown without a quorum")
        page.reload()
        expect(page.locator("#contributions")).to_contain_text("door are unknown without a quorum")
        expect(page.locator("#stations")).to_contain_text("door are unknown without a quorum")
        expect(page.locator("#stations")).to_contain_text("no report of node-1, node-2")
        expect(page.locator("#stations")).to_contain_text("of at least")

        cluster.kill_node(0)
        expect(page.get_by_role("alert")).to_contain_text("This node gives no status")
        summary = page.locator("#summary").inner_text()
        assert re.fullmatch(r"Health unknown\. Everything below is as of .*\d:\d\d:\d\d.*", summary)
        expect(page.locator("#updated")).to_contain_text(re.compile(r", ([2-9]|\d\d+) s ago"))
        assert page.locator("#summary").inner_text() == summary
        expect(page.locator('article[data-key="door"]')).to_contain_text("50 of 50")
    finally:
        for index in range(3):
            cluster.start_node(index)
        cluster.wait_until_ready()
    expect(page.locator("#summary")).to_contain_text("No problems")
    expect(page.get_by_role("alert", include_hidden=True)).to_be_empty()
