"""What the console shows of a real cluster, also during failures."""

import io
import re
import time

import msgspec
import numpy as np
import psutil
import pytest
from playwright.sync_api import expect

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


def send_report(cluster, part_type, station_id, **fields):
    report = StationReport(session_id="a", scoring="cluster", **fields)
    cluster.create_client().send_station_report(part_type, station_id, report)


def replace_status(page, cluster, **fields):
    token = {"Authorization": f"Bearer {cluster.admin_token}"}
    status = page.request.get(f"{cluster.endpoints[0]}/v1/status", headers=token)
    content, headers = status.json(), {"Date": status.headers["date"]}
    page.route("**/v1/status", lambda route: route.fulfill(json=content | fields, headers=headers))


def test_a_healthy_cluster_is_shown_and_text_stays_text(console, page, cluster):
    console.sign_in(cluster)
    expect(page.locator("#summary")).to_have_text("No problems")
    console.click_link("4 of 4")
    expect(console.find_cells("nodes", "State")).to_have_text(["up"] * 4)
    console.click_link("Part types")
    console.click_link("door")
    expect(console.find_fact("Features")).to_have_text(f"4 dimensions, extractor {EXTRACTOR_ID}")
    expect(console.find_fact("Latest version")).to_have_text(re.compile("^4, "))
    expect(console.find_fact("Rows")).to_have_text("50 of 50")
    expect(page.locator("main circle")).to_have_count(4)
    assert page.locator("main img, main b").count() == 0
    console.open_view("/part-types/empty")
    expect(console.find_fact("Latest version")).to_have_text("none yet")
    for path in ("/part-types/<b>", "/part-types/door/constructor", "/other"):
        console.open_view(path)
        expect(page.locator("h1")).to_have_text("Not found")
        console.click_link("refbank")


def test_the_most_novel_contribution_comes_first(console, page, cluster):
    console.sign_in(cluster, "/contributions")
    stations = console.find_cells("contributions", "Station")
    expect(stations).to_have_count(4)  # A first version has no novelty.
    expect(stations.first).to_have_text("p01-s02")
    (record,) = cluster.create_client().find_contributions("door", station_pattern="p01-s02")
    console.find_cells("contributions", "Contribution").first.get_by_role("link").click()
    expect(page.locator("h1")).to_contain_text(record.receipt.contribution_id)


def test_a_faulty_majority_of_contributions_leads_until_it_is_removed(console, cluster):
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
        console.sign_in(cluster, "/contributions")
        stations = console.find_cells("contributions", "Station")
        expect(stations).to_have_count(10)
        assert stations.all_inner_texts()[:4] == ["faulty"] * 4
        ratios = console.find_cells("contributions", "Novelty").all_inner_texts()
        assert all(float(text.split()[0]) > 20 for text in ratios[:4])

        client.retract_contributions("hood", ids[1:], reason="a lamp failed")
        selection = RowSelection(contribution_id=ids[0], row_indices=(0,))
        client.withdraw_rows("hood", [selection], reason="a scratch")
        expect(stations).to_have_count(6)
        expect(console.find_cells("partly withdrawn", "Station")).to_have_text(["faulty"])
        assert "faulty" not in stations.all_inner_texts()
    finally:
        client.retire_part_type("hood")
        client.delete_part_type("hood")


def test_a_large_fleet_is_searched_sorted_and_linked_by_keyboard(console, page, cluster):
    """One node reports 3,000 copies of a part type, with 7,200 stations."""

    def create_item(index):
        stations = [
            {"station_id": f"s{number}", "reported_at": 0, "reject_rate": number % 5000 / 10_000}
            for number in range(index, 7200, 3000)
        ]
        part_type = door["part_type"] | {"name": f"view-{index}"}
        return door | {"part_type": part_type, "stations": stations, "version": 0}

    items = cluster.create_client().get_status().part_types
    door = msgspec.to_builtins(next(item for item in items if item.part_type.name == "door"))
    replace_status(page, cluster, part_types=[create_item(index) for index in range(3000)])
    console.sign_in(cluster, "/stations")
    stations = console.find_cells("stations", "Station")
    expect(stations).to_have_text([f"s{number}" for number in range(25)])
    expect(page.locator("main")).to_contain_text("7,200 in all")

    page.get_by_role("link", name="Rejected").press("Enter")
    expect(stations.first).to_have_text("s4999")
    page.get_by_role("link", name="Next").press("Enter")
    expect(stations.first).to_have_text("s4974")
    page.reload()
    expect(stations.first).to_have_text("s4974")
    page.keyboard.type("/S719")
    expect(stations).to_have_count(11)
    page.keyboard.press("Enter")
    expect(page.locator("h1")).to_have_text("Station s7199")
    expect(page.locator("h1")).to_be_focused()
    page.go_back()
    expect(page.get_by_role("searchbox")).to_have_value("S719")

    page.set_viewport_size({"width": 390, "height": 800})
    console.click_link("Part types")
    page.get_by_label("Sort by").select_option("-part-type")
    expect(console.find_cells("part types", "Part type").first).to_have_text("view-2999")
    assert page.evaluate("document.documentElement.scrollHeight") < 5 * 800
    page.get_by_role("searchbox").fill("view-1234")
    console.click_link("view-1234")
    expect(page.locator("h1")).to_have_text("view-1234")


@pytest.fixture
def part_type_names(page, cluster):
    """One node reports 150 copies of a part type, each with a held upload."""
    items = cluster.create_client().get_status().part_types
    door = msgspec.to_builtins(next(item for item in items if item.part_type.name == "door"))
    names = [f"view-{index}" for index in range(150)]
    copies = [door | {"part_type": door["part_type"] | {"name": n}, "held_count": 1} for n in names]
    replace_status(page, cluster, part_types=copies)
    return names


def create_list_reply(resource, name):
    upload = {"part_type": name, "contribution_id": name, "station_id": "s1", "row_count": 1}
    contribution = {"contribution": {"receipt": upload, "withdrawals": []}, "ratio": 2}
    entry = {"part_type": name, "entry_id": "a", "action": "approval", "description": "a"}
    counts = {"pass_count": 9, "fail_count": 1, "not_inspected_count": 0}
    return {
        "held-contributions": [upload],
        "stations": [{"station_id": "s1"}],
        "novel-contributions": {"contributions": [contribution], "partly_withdrawn": []},
        "audit-entries": [entry],
        "verdict-counts": {"rows": [counts | {"hour": time.time() // 3600 * 3600, "site": "p01"}]},
    }[resource]


@pytest.mark.parametrize(
    ("path", "resource", "table"),
    [
        ("/held", "held-contributions", "held uploads"),
        ("/stations", "stations", "stations"),
        ("/contributions", "novel-contributions", "contributions"),
        ("/audit", "audit-entries", "audit entries"),
        ("/rejects", "verdict-counts", "reject rates by part type"),
    ],
)
def test_a_list_covers_all_part_types_and_rereads_few_for_each_status(
    console, page, cluster, part_type_names, path, resource, table
):
    def send_list(route):
        read_names.append(name := route.request.url.split("/")[-2])
        route.fulfill(json=create_list_reply(resource, name))

    read_names, urls = [], []
    page.route(re.compile(f"/part-types/view-[0-9]+/{resource}"), send_list)
    page.on("request", lambda request: urls.append(request.url))
    console.sign_in(cluster, path)
    view = page.locator(f'.table[data-key="{table}"]')
    expect(view.locator("output")).to_have_text(re.compile(r"^1\d\d in all"))
    expect(page.locator("main")).not_to_contain_text("are loading")
    assert set(read_names) == set(part_type_names)

    for _ in range(2):
        console.wait_for_refreshes()
    console.open_view("/nodes")
    expect(page.locator("h1")).to_have_text("Nodes")
    console.open_view(path)
    view.get_by_role("searchbox").fill("view-149")
    expect(console.find_cells(table, "Part type")).to_have_text(["view-149"])
    budget_count = sum(url.endswith("/v1/status") for url in urls) + 2  # A new view has one too.
    assert len(read_names) <= len(part_type_names) + 10 * budget_count


def test_a_new_cluster_names_its_next_step(console, page, tmp_path):
    with LocalCluster(tmp_path, 1) as cluster:
        console.sign_in(cluster)
        view = page.locator("main")
        expect(view).to_contain_text(re.compile("Next step: .*refbank part-type create"))
        cluster.create_client().create_part_type("door", dimension=4)
        expect(view).to_contain_text("Next step: Connect a station.")
        console.click_link("Reporting stations")
        expect(view).to_contain_text("No station has reported or contributed yet.")
        console.open_view("/")
        send_report(cluster, "door", "p01-s01")
        expect(page.locator('[data-key="Reporting stations"] b')).to_have_text("1")
        assert "Next step" not in view.inner_text()


def test_silent_stations_do_not_count_as_reporting_and_others_count_once(console, page, cluster):
    now, items = time.time(), msgspec.to_builtins(cluster.create_client().get_status().part_types)
    stations = [{"station_id": f"silent-{index}", "reported_at": now - 300} for index in range(9)]
    stations += [{"station_id": f"live-{index}", "reported_at": now} for index in range(2)]
    items = [item | {"stations": stations, "held_count": None} for item in items[:2]]
    replace_status(page, cluster, part_types=items)
    console.sign_in(cluster)
    expect(page.locator('[data-key="Reporting stations"] b')).to_have_text("2")
    expect(page.locator('[data-key="Uploads to review"] b')).to_have_text("unknown")
    console.click_link("Reporting stations")
    expect(page.locator("main")).to_contain_text("2 stations reported in the last 3 minutes")
    expect(console.find_cells("stations", "Station").first).to_have_text("live-0")
    console.open_view("/part-types")
    expect(console.find_cells("part types", "Reporting stations")).to_have_text(["2", "2"])


def test_refused_parts_are_a_problem(console, page, tmp_path):
    def refuse_parts():
        url = f"{cluster.endpoints[0]}/v1/part-types/door/scores?min_version=99"
        token = {"Authorization": f"Bearer {cluster.admin_token}"}
        for _ in range(10):
            assert page.request.post(url, headers=token, data=body.getvalue()).status == 503
        return console.find_problems("scores_refused").count()

    np.save(body := io.BytesIO(), np.eye(4, dtype=np.float32))
    with LocalCluster(tmp_path, 1) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", dimension=4)
        receipt = client.submit_contribution("door", np.eye(4), station_id="s1", sequence=1)
        client.wait_until_published(receipt)
        console.sign_in(cluster)
        wait_until(refuse_parts)


def test_one_list_joins_the_stations_and_a_refresh_keeps_the_search(console, page, cluster):
    send_report(cluster, "door", "p02-s01", needs_recalibration=True)
    send_report(cluster, "empty", "p02-s02")
    try:
        console.sign_in(cluster)
        console.find_problems("station_needs_recalibration").get_by_text("door/p02-s01").click()
        expect(console.find_fact("Uploads")).to_have_text("1")
        console.open_view("/stations")
        stations = console.find_cells("stations", "Station")
        expect(stations).to_have_text(["p02-s01", LONG_STATION_ID, "p01-s01", "p01-s02", "p02-s02"])
        console.click_link("Last upload")  # The longest silence comes first.
        expect(stations).to_have_text(["p01-s01", "p01-s02", "p02-s01", LONG_STATION_ID, "p02-s02"])
        page.get_by_role("searchbox").click()
        page.keyboard.type("P0")
        console.wait_for_refreshes()
        page.keyboard.type("2")
        expect(stations).to_have_text(["p02-s01", "p02-s02"])
        states = console.find_cells("stations", "State")
        expect(states).to_have_text(["station needs recalibration", "reporting"])
        expect(console.find_cells("stations", "Uploads")).to_have_text(["1", ""])
    finally:
        send_report(cluster, "door", "p02-s01", is_closed=True)
        send_report(cluster, "empty", "p02-s02", is_closed=True)


def test_unknown_problems_are_listed_and_a_refresh_keeps_focus_and_selection(
    console, page, cluster
):
    problems = [{"kind": "new_kind", "subject": f"s{i}", "message": "<i>x</i>"} for i in range(30)]
    replace_status(page, cluster, problems=problems)
    console.sign_in(cluster)
    expect(page.locator("#summary")).to_have_text("30 problems")
    page.get_by_role("link", name="Next").focus()
    console.find_problems("new_kind").nth(4).evaluate("e => getSelection().selectAllChildren(e)")
    problems.append({"kind": "rare_kind", "subject": "s", "message": "run `this`"})
    expect(page.locator("#summary")).to_have_text("31 problems")
    expect(page.get_by_role("link", name="Next")).to_be_focused()
    messages = console.find_cells("problems", "What to do")
    assert messages.all_inner_texts()[:3] == ["<i>x</i>", "run this", "<i>x</i>"]
    assert page.evaluate("getSelection().toString()") == "s4"


def test_long_names_and_a_held_upload_fit_every_width(console, page, cluster):
    client, rows = cluster.create_client(), np.random.default_rng(1).normal(size=(100, 4))
    with pytest.raises(HeldForReviewError) as caught:
        client.submit_contribution(LONG_PART_TYPE, 1e4 * rows, station_id="faulty", sequence=1)
    send_report(cluster, LONG_PART_TYPE, LONG_STATION_ID, needs_recalibration=True)
    try:
        console.sign_in(cluster)
        expect(console.find_problems("uploads_held")).to_have_text([LONG_PART_TYPE])
        expect(page.locator("main")).to_contain_text("1 upload awaits a review; see refbank r")
        prefix = f"/part-types/{LONG_PART_TYPE}"
        for path, text in {
            "/": LONG_STATION_ID,
            "/held": "faulty",
            "/part-types": LONG_PART_TYPE,
            "/stations": LONG_STATION_ID,
            "/contributions": LONG_STATION_ID,
            "/audit": LONG_PART_TYPE,
            prefix: "Version 1",
            f"{prefix}/release": "has no good part",
            f"{prefix}/stations/{LONG_STATION_ID}": "in the bank",
            f"{prefix}/contributions/{caught.value.contribution_id}": "does not name its parts",
        }.items():
            console.open_view(path)
            expect(page.locator(f'main > [data-key="{path}"]')).to_contain_text(text)
            console.assert_fits_every_width()
            if path in ("/", "/held"):  # On a desktop, the names wrap within their columns.
                expect(page.locator("thead")).to_be_visible()
    finally:
        send_report(cluster, LONG_PART_TYPE, LONG_STATION_ID, is_closed=True)
        client.reject_contribution(LONG_PART_TYPE, caught.value.contribution_id, reason="test")


def test_a_station_that_does_not_inspect_is_a_problem(console, cluster):
    send_report(cluster, "door", "p01-s01", recent_part_count=50, uninspected_share=0.04)
    send_report(cluster, "door", "p02-s01", recent_part_count=50, uninspected_share=1.0)
    try:
        console.sign_in(cluster)
        expect(console.find_problems("station_not_inspecting")).to_have_text(["door/p02-s01"])
    finally:
        for station_id in "p01-s01", "p02-s01":
            send_report(cluster, "door", station_id, uninspected_share=1.0, is_closed=True)
    expect(console.find_problems("station_not_inspecting")).to_have_count(0)


def test_a_retired_part_type_says_so(console, page, cluster):
    client = cluster.create_client()
    client.create_part_type("old", dimension=4)
    client.retire_part_type("old")
    console.sign_in(cluster, "/part-types?search=retired")
    expect(console.find_cells("part types", "Part type")).to_have_text(["old"])
    console.click_link("old")
    expect(console.find_fact("Retired")).to_be_visible()


def test_a_cut_off_station_stays_a_problem_through_restarts_and_a_failover(console, tmp_path):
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
        console.sign_in(cluster, index=index)
        expect(console.find_problems("station_lags_retraction")).to_have_text(["door/cut-off"])
        send_report(cluster, "door", "cut-off", is_closed=True)
        expect(console.find_problems("station_lags_retraction")).to_have_count(0)


def test_a_refused_token_gives_its_reason(page, cluster):
    token = cluster.create_client().create_credential("station", "s1").token
    page.goto(cluster.endpoints[0].replace("://", f"://user:{token}@"))
    expect(page.get_by_role("alert")).to_contain_text("a station's token cannot open the console")
    response = page.request.get(
        f"{cluster.endpoints[0]}/?sign-in",
        headers={"Accept": "text/html", "Authorization": "Basic dTpw"},
    )
    assert response.headers["www-authenticate"].startswith("Basic")  # It opens the dialog.


def test_a_revoked_token_gives_its_reason(console, page, cluster):
    credential = console.sign_in(cluster)
    expect(page.locator("#summary")).to_contain_text("No problems")
    cluster.create_client().revoke_credential(credential.credential_id)
    expect(page.locator("#summary")).to_contain_text("Health unknown")
    expect(page.get_by_role("alert")).to_contain_text("The token was refused")
    for _ in range(2):
        page.wait_for_event("request")
    assert "revoked" in page.get_by_role("alert").inner_text()


def test_no_cause_is_claimed_for_a_node_that_has_just_failed(console, page, cluster):
    console.sign_in(cluster)
    console.wait_for_refreshes()
    cluster.kill_node(SCORING_NODE)

    def is_shown_as_down():
        text = page.locator("main").inner_text()
        assert "sent no report" not in text or "the cause is unknown" in text
        return "answers no heartbeats" in text

    try:
        wait_until(is_shown_as_down)
    finally:
        cluster.start_node(SCORING_NODE)
        cluster.wait_until_ready()


def test_without_a_quorum_data_keeps_the_time_of_its_last_read(console, page, cluster):
    console.sign_in(cluster, "/part-types/door/release")
    expect(page.locator("main")).to_contain_text("has no good part")
    try:
        for index in (1, 2):
            cluster.kill_node(index)
        lost_at = time.time()
        notice = r"channel may be outdated \(as of .*\d:\d\d:\d\d.*\): the cluster has no quorum"
        expect(page.locator("main")).to_contain_text(re.compile(notice))
        expect(page.get_by_role("alert")).to_contain_text(re.compile(r"The rest is as of .* ago"))
        for path in ("/part-types/door/release", "/held", "/part-types"):
            console.open_view(path)
            console.wait_for_refreshes()
            assert console.read_data_time() <= lost_at
        page.reload()
        expect(page.locator("footer")).to_contain_text("its age is unknown")
    finally:
        for index in (1, 2):
            cluster.start_node(index)
        cluster.wait_until_ready()
    expect(page.locator("footer")).to_contain_text("As of")


def test_failures_lead_the_page_and_stale_data_keeps_its_time(console, page, cluster):
    console.sign_in(cluster)
    view, alert = page.locator("main"), page.get_by_role("alert", include_hidden=True)
    try:
        psutil.Process(cluster.get_process_id(2)).rlimit(psutil.RLIMIT_FSIZE, (0, 0))
        cluster.kill_node(1)
        expect(console.find_problems("group_without_majority")).to_have_text(["main"])
        expect(view).to_contain_text("(not node-1, node-2)")
        expect(page.locator("#summary")).to_have_text(re.compile(r"\d problems"))
        console.open_view("/nodes?sort=node")
        states = console.find_cells("nodes", "State")
        expect(states).to_have_text(["up", "down", "disk not writable", "up"])
        cluster.kill_node(2)
        console.open_view("/")
        expect(console.find_problems("no_quorum")).to_have_text(["voters"])
        page.reload()
        for path in ("/held", "/contributions", "/stations"):
            console.open_view(path)
            expect(view.locator(f'[data-key="{path}"]')).to_contain_text("unknown without a quorum")
            assert "None" not in view.inner_text() and "No upload" not in view.inner_text()
        expect(view).to_contain_text("no report of node-1, node-2")
        expect(view).to_contain_text("at least")
        console.open_view("/part-types/door")
        expect(console.find_fact("Held for review")).to_have_text("unknown without a quorum")

        cluster.kill_node(0)
        expect(alert).to_contain_text("This node gives no status")
        time_text = re.search(r"Everything below is as of .*\d:\d\d:\d\d", alert.inner_text())[0]
        expect(alert).to_contain_text(re.compile(r", ([2-9]|\d\d+) s ago"))
        assert time_text in alert.inner_text()
        expect(console.find_fact("Rows")).to_have_text("50 of 50")
        page.set_viewport_size({"width": 390, "height": 400})
        page.locator("footer").scroll_into_view_if_needed()
        expect(alert).to_be_in_viewport()
        console.open_view("/")
        expect(page.locator("#summary")).to_have_text("Health unknown")
    finally:
        for index in range(3):
            cluster.start_node(index)
        cluster.wait_until_ready()
    expect(page.locator("#summary")).to_contain_text("No problems")
    expect(alert).to_be_empty()
