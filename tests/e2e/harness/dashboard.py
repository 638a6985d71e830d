"""The page of `shardnat dashboard` in headless Chromium."""

import contextlib
import json
import os
import shutil
import subprocess
from typing import Any, Iterator

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness.cluster import Cluster
from harness.waiting import wait_until

_BROWSER_FLAGS = ("--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
                  "--disable-background-networking", "--disable-component-update", "--disable-sync",
                  "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")


class Page:
    def __init__(self, browser: Any, server: subprocess.Popen[bytes]) -> None:
        self.browser = browser
        self.server = server

    def list_texts(self, selector: str) -> list[str]:
        """Returns the rendered text of each visible element that matches `selector`."""
        texts: list[str] = self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])]"
            ".filter(element => element.getClientRects().length).map(element => element.innerText)",
            selector)
        return texts

    def get_text(self, selector: str) -> str:
        return "\n".join(self.list_texts(selector))

    def wait_for_text(self, selector: str, expected: str, timeout_s: float = 30.0) -> None:
        wait_until(lambda: expected in self.get_text(selector),
                   f"{selector} contains {expected!r}", timeout_s)

    def set_viewport(self, width: int, height: int) -> None:
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": width, "height": height, "deviceScaleFactor": 1, "mobile": False})


@contextlib.contextmanager
def open_page(cluster: Cluster) -> Iterator[Page]:
    """Starts a dashboard server and a browser, and ends both afterwards."""
    options: Any = webdriver.ChromeOptions()
    for flag in _BROWSER_FLAGS + (("--no-sandbox",) if os.geteuid() == 0 else ()):
        options.add_argument(flag)
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(subprocess.Popen(
            [*cluster.command, "dashboard", "--listen=127.0.0.1:0", "--json"],
            stdout=subprocess.PIPE))
        stack.callback(server.kill)
        service = Service(shutil.which("chromedriver") or "chromedriver")
        browser = stack.enter_context(webdriver.Chrome(service=service, options=options))
        assert server.stdout is not None
        browser.get(json.loads(os.read(server.stdout.fileno(), 4096))["url"])
        yield Page(browser, server)
