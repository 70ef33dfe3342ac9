"""One tab of the system's Chromium, headless, driven through its debugging pipe; and a small consortium to show in it."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time

from _clients import SMALL_HEAP, url_of
from cluster import running
from common import peerlog


class Tab:
    def __init__(self, browser):
        self._browser, self._ids, self._unread, self._route = browser, itertools.count(1), b"", {}
        target = self.send("Target.createTarget", url="about:blank")
        self._route = self.send("Target.attachToTarget", flatten=True, **target)
        self.resize(1440, 860)

    def send(self, method, **params):
        number = next(self._ids)
        self._browser.stdin.write(
            json.dumps({"id": number, "method": method, "params": params} | self._route).encode() + b"\0"
        )
        self._browser.stdin.flush()
        while True:
            while b"\0" not in self._unread:
                if not (more := self._browser.stdout.read1()):
                    raise RuntimeError("the browser has ended")
                self._unread += more
            text, _, self._unread = self._unread.partition(b"\0")
            if (message := json.loads(text)).get("id") == number:
                if "error" in message:
                    raise RuntimeError(f"{method}: {message['error']}")
                return message["result"]

    def resize(self, width, height):
        self.send("Emulation.setDeviceMetricsOverride", width=width, height=height, deviceScaleFactor=1, mobile=False)

    def open(self, url):
        self.send("Page.navigate", url=url)

    def sign_in(self, cluster, peer, more=""):
        self.open(f"{url_of(cluster, peer)}/#peer={peer}&token={cluster.peers[peer]['owner_token']}{more}")

    def run(self, script):
        reply = self.send(
            "Runtime.evaluate", expression=script, returnByValue=True, awaitPromise=True, userGesture=True
        )
        if "exceptionDetails" in reply:
            raise RuntimeError(f"{script}: {reply['result'].get('description')}")
        return reply["result"].get("value")

    def wait(self, script, seconds=30):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            with contextlib.suppress(RuntimeError):  # The page may be loading.
                if value := self.run(script):
                    return value
            time.sleep(0.1)
        raise RuntimeError(f"never true: {script}\n{self.run('document.body.innerText')}")

    def text(self, selector, holding=""):
        return self.wait(f"{shown(selector, holding)}?.innerText")

    def click(self, selector, holding=""):
        self.text(selector, holding)
        self.run(f"{shown(selector, holding)}.click()")
        time.sleep(1)

    def type(self, selector, value):
        self.wait(f"{shown(selector)}.value = {json.dumps(value)}")

    def choose_file(self, path):
        self.wait(f"!!{shown('input[type=file]')}")
        field = self.send("Runtime.evaluate", expression=shown("input[type=file]"))["result"]["objectId"]
        self.send("DOM.setFileInputFiles", files=[str(path)], objectId=field)

    def verdict(self):
        """The colour and the words of the banner, once its answer has ended."""
        banner = shown("section.verdict:not(.working)")
        tone, words = self.wait(f"[{banner}.classList[1], {banner}.innerText]")
        return tone, words.replace("\n", " ").strip()


def shown(selector, holding=""):
    """A script for the first visible element that matches, and holds that text."""
    return (
        f"[...document.querySelectorAll({json.dumps(selector)})]"
        f".find(each => each.checkVisibility() && each.textContent.includes({json.dumps(holding)}))"
    )


@contextlib.contextmanager
def tab():
    if not (program := next(filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None)):
        raise RuntimeError("this case needs chromium on the PATH")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        options = [
            "--headless",
            "--no-sandbox",
            "--disable-gpu",
            "--no-proxy-server",
            "--disable-background-networking",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--remote-debugging-pipe",
            f"--user-data-dir={profile}",
        ]
        browser = subprocess.Popen(
            ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", program, *options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            process_group=0,
        )
        try:
            yield Tab(browser)
        finally:
            os.killpg(browser.pid, signal.SIGKILL)
            browser.wait()


def certified(*parts, until="2099-01-01"):
    return {"part": [[part] for part in parts], "certificate": [[part, "AS9100", until] for part in parts]}


@contextlib.contextmanager
def console(peers=("acme", "smelt")):
    """A cluster in which acme's HOOK is made of smelt's ORE, and passes; and a tab."""
    with running(list(peers), len(peers), SMALL_HEAP) as cluster, tab() as page:
        rules = peerlog("rules", "standard").stdout
        for peer in ("acme", "smelt"):
            cluster.put_rules(peer, rules)
        cluster.write("smelt", add=certified("ORE") | {"raw": [["ORE"]]})
        cluster.write("acme", add=certified("HOOK") | {"bom": [["HOOK", "ORE", "smelt", 1]]})
        yield cluster, page


def revoke_ore(cluster):
    cluster.write("smelt", add={"revoked": [["ORE", "AS9100", "2020-01-01"]]})
    if (done := ask(cluster, "audit", "HOOK")).returncode != 6:
        raise RuntimeError(f"the revocation is no finding: {done.stderr}")


def ask(cluster, *arguments):
    return peerlog(*arguments, "--cluster", cluster.folder, "--at", "acme", must=False)
