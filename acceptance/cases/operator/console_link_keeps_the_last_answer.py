#!/usr/bin/env python3
"""docs/console.md: a link can ask, and what is left of it "can be passed to a colleague"; "Invisible characters in facts are spelled out". Needs chromium.

Opened in a tab where the console is already signed in, such a link changes the address and asks nothing: the last part's green verdict stays.
And U+034F, U+FE0F and U+3164, which show as nothing, are not spelled out, so one part number can pass for another.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, default_launcher, running


def peerlog(*arguments, must=True, timeout=120, **options):
    """Runs the command line. With `must`, a failure means that the case could not be set up."""
    done = subprocess.run([default_launcher(), *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    if must and done.returncode != 0:
        raise RuntimeError(f"peerlog {' '.join(map(str, arguments))} gave {done.returncode}: {done.stderr}")
    return done


def eventually(test, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(OSError, Refused):
            if result := test():
                return result
        time.sleep(0.2)
    return None


def standard_rules(cluster, *peers):
    rules = peerlog("rules", "standard").stdout
    for peer in peers:
        cluster.put_rules(peer, rules)


class Browser:
    def __init__(self, folder):
        (theirs_in, self.out), (self.back, theirs_out) = os.pipe(), os.pipe()
        self.process = subprocess.Popen(
            ["bash", "-c", f'exec 30<&{theirs_in} 31>&{theirs_out}; exec "$@" 3<&30 4>&31', "-", shutil.which("chromium"), "--headless", "--no-sandbox",
             "--no-proxy-server", "--remote-debugging-pipe", "--window-size=1400,1000", f"--user-data-dir={folder}"],
            pass_fds=(theirs_in, theirs_out), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        os.close(theirs_in)
        os.close(theirs_out)
        self.unread, self.tab = b"", {}
        target = self.call("Target.createTarget", url="about:blank")
        self.tab = self.call("Target.attachToTarget", **target, flatten=True)

    def call(self, method, **parameters):
        os.write(self.out, json.dumps({"id": 1, "method": method, "params": parameters} | self.tab).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                self.unread += os.read(self.back, 1 << 20) or b"the browser has gone\0"
            message, self.unread = self.unread.split(b"\0", 1)
            if "id" in (reply := json.loads(message)):
                return reply.get("result", {})

    def text(self, selector):
        return self.call("Runtime.evaluate", expression=f"document.querySelector('{selector}')?.textContent").get("result", {}).get("value", "")


def main():
    with running(["acme"], 2) as cluster:
        standard_rules(cluster, "acme")
        cluster.write("acme", add={"part": [["GOOD"], ["BAD"]], "raw": [["GOOD"]], "certificate": [["GOOD", "AS9100", "2099-01-01"]],
                                   "bom": [["BAD", "GOOD" + mark, "acme", 1] for mark in "\u034f\ufe0f\u3164"]})
        link, wrong = cluster.nodes["n0"]["url"] + "/#peer=acme&ask=upstream&part=", []
        browser = Browser(cluster.folder / "browser")
        try:
            browser.call("Page.navigate", url=f"{link}GOOD&token={cluster.peers['acme']['auditor_token']}")
            if not eventually(lambda: "no findings" in browser.text(".verdict"), 30):
                raise RuntimeError("the console gave no verdict")
            browser.call("Page.navigate", url=link + "BAD")
            if not eventually(lambda: "with findings" in browser.text(".verdict"), 8):
                wrong.append(f"at the link for BAD, the page says {browser.text('.verdict')[:45]!r}")
                browser.call("Page.reload")
            if not eventually(lambda: "GOOD" in browser.text(".window") and "BAD" in browser.text(".window"), 30):
                raise RuntimeError("the console showed no rows")
            if hidden := [f"U+{ord(mark):04X}" for mark in "\u034f\ufe0f\u3164" if mark in browser.text(".window")]:
                wrong.append(f"{hidden} are not spelled out")
        finally:
            browser.process.terminate()
            browser.process.wait()
        return "; ".join(wrong)


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
