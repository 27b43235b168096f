"""The console in Chromium, with many published part types and reporting stations on real nodes.

    python -m benchmarks.control.console [--part-type-count 3000] [--station-count 7200]

Each action is timed in the browser, up to the next frame after its result. A phone is a narrow
window with a quarter of the CPU.
"""

import argparse
import asyncio
import shutil
import statistics
import tempfile
import time

import numpy as np
from playwright.sync_api import sync_playwright

from refbank.protocol.stations import StationReport
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

REPETITION_COUNT = 5
DEVICES = {"desktop": (1280, 1), "phone": (390, 4)}  # width in pixels, and CPU slowdown
TIME_ACTION = """async ([fragment, text]) => {
    const [startedAt, search] = [performance.now(), document.querySelector("input")];
    if (fragment) {
        location.hash = fragment;
        await new Promise((resolve) => addEventListener("hashchange", resolve, { once: true }));
    } else {
        search.value = text;
        search.dispatchEvent(new Event("input"));
    }
    await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
    return performance.now() - startedAt;
}"""


async def run_concurrently(cluster, call, count):
    async def call_for_range(start):
        for index in range(start, count, 16):
            await call(client, index)

    async with cluster.create_async_client() as client:
        await asyncio.gather(*map(call_for_range, range(16)))


def create_fleet(cluster, options):
    async def publish_part_type(client, index):
        name, rows = f"view-{index}", rng.standard_normal((16, 8), np.float32)
        await client.create_part_type(name, 8, 16, timeout_seconds=900)
        await client.submit_contribution(name, rows, station_id="s", sequence=1)

    async def send_report(client, index):
        report = StationReport(
            session_id="a",
            scoring="cluster",
            threshold=2.4,
            recent_part_count=1000,
            reject_rate=0.03 * rng.random(),
            uninspected_share=0.0,
        )
        name = f"view-{index % options.part_type_count}"
        await client.send_station_report(name, f"p{index // 180}-s{index % 180}", report)

    rng, client = np.random.default_rng(0), cluster.create_client()
    asyncio.run(run_concurrently(cluster, publish_part_type, options.part_type_count))
    wait_until(lambda: all(item.version for item in client.get_status().part_types), 1800)
    asyncio.run(run_concurrently(cluster, send_report, options.station_count))


def print_times(name, times_ms):
    print(f"{name}: median {statistics.median(times_ms):.0f} ms, worst {max(times_ms):.0f} ms")


def measure_device(browser, url, device):
    def time_until_shown(action, selector):
        started_at = time.monotonic()
        action()
        page.wait_for_selector(selector, timeout=600_000)
        return 1000 * (time.monotonic() - started_at)

    width, slowdown = DEVICES[device]
    page = browser.new_page(viewport={"width": width, "height": 800})
    page.context.new_cdp_session(page).send("Emulation.setCPUThrottlingRate", {"rate": slowdown})
    for view, text in (("part-types", "view-12"), ("stations", "p12-s1")):
        page.goto(f"{url}/#/{view}")
        loads = [time_until_shown(page.reload, "tbody tr") for _ in range(REPETITION_COUNT)]
        print_times(f"{device}, {view}: a reload until its rows", loads)
        total_ms = time_until_shown(lambda: None, "output:not(:has-text('at least'))")
        print(f"{device}, {view}: all part types after another {total_ms / 1000:.1f} s")
        height = page.evaluate("document.documentElement.scrollHeight")
        print(f"{device}, {view}: {page.inner_text('output')}, a page of {height} pixels")
        sorts = ["part-type", "-part-type", "state", "-rows", "-rejected"] * REPETITION_COUNT
        times = [page.evaluate(TIME_ACTION, [f"/{view}?sort={sort}", None]) for sort in sorts]
        print_times(f"{device}, {view}: a sort", times)
        texts = [text[:length] for length in range(len(text) + 1)] * REPETITION_COUNT
        times = [page.evaluate(TIME_ACTION, [None, prefix]) for prefix in texts]
        print_times(f"{device}, {view}: a key in the search", times)
    page.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--part-type-count", type=int, default=3000)
    parser.add_argument("--station-count", type=int, default=7200)
    parser.add_argument("--node-count", type=int, default=1)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(directory, options.node_count) as cluster,
    ):
        create_fleet(cluster, options)
        token = cluster.create_client().create_credential("reader", "benchmark").token
        url = cluster.endpoints[0].replace("://", f"://user:{token}@")
        with sync_playwright() as playwright:
            path, arguments = shutil.which("chromium"), ["--no-proxy-server"]
            browser = playwright.chromium.launch(executable_path=path, args=arguments)
            headers = {"Authorization": f"Bearer {token}"}
            status = playwright.request.new_context().get(f"{url}/v1/status", headers=headers)
            print(f"A status has {len(status.body()) / 1e6:.1f} MB")
            for device in DEVICES:
                measure_device(browser, url, device)


if __name__ == "__main__":
    main()
