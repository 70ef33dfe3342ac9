"""B3037: the first write after the changelog's step 7 reads every fact of the peer, and all writes wait for that.

A peer of 0.3.0 with 8 million facts is upgraded. Its owner signs for the same two nodes with this release's tools.
One fact is then written every tenth of a second. No write may wait for more than 5 s.
With --control the same placement is signed with the tools of 0.3.0, so it has no keys.
"""

import time

from _ops import TRIGGER, Site, last_release, main, need
from releases import RELEASE_0_4_0, launcher_of
from world import NEW

FACTS = 8_000_000
RULES = ".decl f(k: text).\n.decl b(a: text, p: text, s: text, q: decimal).\n.index b(p, s).\n.export f.\n"


def rows():
    yield b"a,p,s,q\n"
    for first in range(0, FACTS, 10_000):
        yield "".join(
            f"A{i // 8:08},P{i * 7919 % FACTS:08},s{i % 400},{i % 9 + 1}\n" for i in range(first, first + 10_000)
        ).encode()


def longest_pause(w, seconds):
    longest, last, end = 0, time.monotonic(), time.monotonic() + seconds
    while last < end:
        if w.http("n0", "x", "POST", "/facts", {"add": {"f": [[str(last)]]}}, timeout=150)[0] == 200:
            longest, last = max(longest, time.monotonic() - last), time.monotonic()
        need(time.monotonic() < end + 150, "the peer takes no writes")
        time.sleep(0.1)
    return longest


def case():
    with Site(launcher=last_release()) as w:
        w.up()
        w.rules("n0", RULES)
        need(w.http("n0", "x", "POST", "/facts/b", rows(), kind="text/csv", timeout=240)[0] == 200, "the load failed")
        for release in (launcher_of(RELEASE_0_4_0), NEW):
            w.restart("n0", release)
            w.restart("n1", release)
        before = longest_pause(w, 5)
        if TRIGGER:
            w.launcher = NEW
        w.cli("authority", "place", w.auth, w.sign("n0", "n1"))
        w.install("n0")
        after = longest_pause(w, 10)
        print(
            f"the longest time between two acknowledged writes: {before:.1f} s before the placement, {after:.1f} s after"
        )
        if after > 5:
            return f"a write of one fact waited for {after:.0f} s"


main(case)
