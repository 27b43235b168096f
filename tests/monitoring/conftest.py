"""Opens the console in Chromium."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from refbank.testing.waiting import wait_until

expect.set_options(timeout=120_000)


class Console:
    def __init__(self, page):
        self.page = page

    def sign_in(self, cluster, path="/", *, index=0, role="reader", **options):
        issued = cluster.create_client().create_credential(role, f"a-{role}", **options)
        self.page.goto(cluster.endpoints[index].replace("://", f"://user:{issued.token}@"))
        self.open_view(path)
        return issued.credential

    def open_view(self, path):
        self.page.evaluate("path => { location.hash = path }", path)

    def click_link(self, name):
        self.page.get_by_role("link", name=name).last.click()

    def wait_for_refreshes(self):
        for _ in range(2):  # The second request follows the rendering of the first.
            self.page.wait_for_event("request", lambda item: item.url.endswith("/v1/status"))

    def find_cells(self, table, heading):
        return self.page.locator(f'table[aria-label="{table}"] td[data-label="{heading}"]')

    def find_fact(self, term):
        return self.page.locator(f'dl [data-key="{term}"] dd')

    def find_problems(self, kind):
        return self.page.locator(f'tr[data-key^="{kind} "] [data-label="Concerns"]')

    def submit_decision(self, button, reason, *, option=False):
        self.page.get_by_role("button", name=button).click()
        self.page.get_by_label("Reason").fill(reason)
        if option:
            self.page.get_by_role("checkbox").check()
        self.page.locator("dialog button").first.click()

    def wait_for_outcome(self, text):
        expect(self.page.locator("#outcome")).to_contain_text(text)

    def assert_fits_every_width(self):
        """Neither the page nor a table may need horizontal scrolling."""
        script = """() => [document.documentElement, ...document.querySelectorAll(".scroller")]
            .every((element) => element.scrollWidth <= element.clientWidth)"""
        for width in (320, 390, 810, 1280):
            self.page.set_viewport_size({"width": width, "height": 800})
            wait_until(lambda: self.page.evaluate(script))

    def read_data_time(self):
        """Return the footer's time in Unix seconds."""
        script = "e => Date.parse(e.textContent.match(/As of (.*)\\./)[1].replace(/\\s/g, ' '))"
        return self.page.locator("footer").evaluate(script) / 1000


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
    def record_violation(message):
        if "Content Security Policy" in message.text:
            errors.append(message.text)

    with browser.new_context(viewport={"width": 1280, "height": 900}) as context:
        context.set_default_timeout(120_000)
        page, errors = context.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", record_violation)
        # The console refreshes 10 times as often.
        page.add_init_script("const start = setTimeout; setTimeout = (f, ms) => start(f, ms / 10)")
        yield page
        assert errors == []


@pytest.fixture
def console(page):
    return Console(page)
