#!/usr/bin/env python3
"""docs/promises.md: "Bad rules, CSV or JSON are refused with their place, and nothing is guessed."

A program that is not UTF-8 is refused as a file, and over HTTP. On standard input each bad byte becomes U+FFFD, and it is installed.
A supplier whom the rules ban then passes.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import default_launcher, running


RULES = '.decl buys(part: text, supplier: text).\n.export ok.\nbanned("Müller").\nok(P) :- buys(P, S), not banned(S).\n'


def main():
    with running(["acme"], 2) as cluster:
        done = subprocess.run([default_launcher(), "rules", "install", "-", "--cluster", cluster.folder, "--at", "acme"],
                              input=RULES.encode("latin-1"), capture_output=True, timeout=60)
        if done.returncode == 0:
            cluster.write("acme", add={"buys": [["BOLT", "Müller"]]})
            if rows := cluster.query("acme", "?- ok(P).").rows:
                return f"Latin-1 rules were installed as {ascii(cluster.query('acme', '?- banned(S).', token='owner').rows)}, and ok has {rows}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
