import asyncio
import shutil
import threading
from contextlib import suppress

import pytest

from ringserve.loader.monitor import tokens
from ringserve.loader.monitor.server import Monitor
from ringserve.protocol.link import advertised, bind

CHROMIUM = shutil.which("chromium") or shutil.which("google-chrome")
QUIET = [
    *("--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"),
    *("--disable-background-networking", "--disable-component-update"),
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


class Served:
    """The real server on a thread, showing whatever `status` is set to."""

    def __init__(self, folder, **options):
        self.folder, self.status, self.token = folder, None, tokens.ensure(folder)
        listener = bind("127.0.0.1:0")
        self.address = advertised(listener, None)
        self.url, self.link = f"http://{self.address}", tokens.link(self.address, self.token)
        monitor = Monitor(listener, lambda: tokens.read(folder), self._status, **options)
        self._loop = asyncio.new_event_loop()
        self._task = self._loop.create_task(monitor.run())
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    async def _status(self):
        return await self.status() if callable(self.status) else self.status

    def _run(self):
        with suppress(asyncio.CancelledError):
            self._loop.run_until_complete(self._task)
        self._loop.close()

    def stop(self):
        if self._thread.is_alive():
            self._loop.call_soon_threadsafe(self._task.cancel)
            self._thread.join()


@pytest.fixture
def served(tmp_path, request):
    server = Served(tmp_path, **getattr(request, "param", {}))
    yield server
    server.stop()


@pytest.fixture(scope="module")
def browser():
    """Module-wide and no wider, since Playwright holds the thread's event loop while it runs."""
    playwright = pytest.importorskip("playwright.sync_api")
    if not CHROMIUM:
        pytest.skip("Chromium is not on the PATH")
    with playwright.sync_playwright() as driver:
        yield driver.chromium.launch(executable_path=CHROMIUM, args=QUIET)


@pytest.fixture
def page(browser):
    """A tab in which any script error, or any request beyond loopback, fails the test."""
    tab, faults = browser.new_page(viewport={"width": 1360, "height": 800}), []
    tab.set_default_timeout(60_000)
    tab.on("pageerror", faults.append)
    tab.on("console", lambda line: "Content Security" in line.text and faults.append(line.text))
    tab.on("request", lambda r: r.url.startswith("http://127.0.0.1:") or faults.append(r.url))
    yield tab
    tab.close()
    assert not faults
