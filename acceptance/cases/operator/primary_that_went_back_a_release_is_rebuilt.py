"""A primary's own codes go stale while its node runs 0.4.0, which neither reads nor writes them. It must still be rebuilt.

Both nodes go back to 0.4.0 and forward again, one at a time, with writes, new rules and `forget` on the way. The primary's
data is emptied under each release. Every version that is kept must then give its own facts.
"""

import shutil

from _ops import Site, main, need
from releases import RELEASE_0_4_0, launcher_of
from world import NEW, RULES, eventually


def case():
    old, facts, states = launcher_of(RELEASE_0_4_0), [], {}

    def write(key):
        facts.append(key)
        version = eventually(lambda: w.write("n0", key), 30)
        need(version, f"no write: {w.status('n0')}")
        states[version] = sorted(facts)
        return version

    def empty_the_primary(release):
        w.stop("n0")
        shutil.rmtree(w.dir("n0") / "data/peers/x")
        w.launcher = release
        w.start("n0")
        return w.paired("n0", "n1")

    with Site() as w:
        w.up()
        w.rules("n0")
        forgotten = write("a")
        kept = write("b")
        w.restart("n1", old)
        write("c")
        need(empty_the_primary(old), f"0.4.0 did not rebuild it: {w.status('n0')}")
        write("d")
        w.rules("n0", RULES + ".decl g(k: text).\n")
        need(w.http("n0", "x", "POST", "/forget", {"before": kept})[0] == 200, "nothing was forgotten")
        del states[forgotten]
        for key, node in (("e", "n0"), ("f", "n1")):
            if node == "n1":
                w.restart(node, NEW)
            if not empty_the_primary(NEW):
                return f"the primary refuses an honest replica: {w.status('n0')}"
            write(key)
        for version, expected in states.items():
            answer = eventually(
                lambda at=version: (said := w.query("n0", as_of={"x": at}))[0] == "complete" and said[1], 20
            )
            if answer != expected:
                return f"version {version} gives {answer}, and not {expected}"
        return None


main(case)
