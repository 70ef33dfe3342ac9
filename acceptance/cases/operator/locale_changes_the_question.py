#!/usr/bin/env python3
"""The command line must ask what was typed, or refuse.

Where the environment names a locale that the machine lacks (as ssh often arranges), Java falls back to ASCII, and each byte of an
argument that is not ASCII becomes U+FFFD. The launcher guards only against LANG=C. A recall of DÜSE-7 then finds no assembly,
and says `Complete`, with exit code 0.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import default_launcher, running


def peerlog(*arguments, must=True, timeout=120, **options):
    """Runs the command line. With `must`, a failure means that the case could not be set up."""
    done = subprocess.run([default_launcher(), *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    if must and done.returncode != 0:
        raise RuntimeError(f"peerlog {' '.join(map(str, arguments))} gave {done.returncode}: {done.stderr}")
    return done


def standard_rules(cluster, *peers):
    rules = peerlog("rules", "standard").stdout
    for peer in peers:
        cluster.put_rules(peer, rules)


def main():
    with running(["acme"], 2) as cluster:
        standard_rules(cluster, "acme")
        cluster.write("acme", add={"part": [["PUMP"], ["DÜSE-7"]], "bom": [["PUMP", "DÜSE-7", "acme", 1]]})
        plain = {name: value for name, value in os.environ.items() if not name.startswith(("LC_", "LANG"))}

        def recall(**locale):
            return peerlog("query", "--cluster", cluster.folder, "--at", "acme", "--form", "where-used", "DÜSE-7", "acme",
                           must=False, env=plain | locale)

        if "PUMP" not in recall(LANG="C").stdout:
            raise RuntimeError("the recall does not work at all")
        wrong = []
        for locale in ({"LANG": "xx_XX.UTF-8"}, {"LC_CTYPE": "UTF-8"}, {"LANG": "C.UTF-8", "LC_TIME": "xx_XX.UTF-8"}):
            done = recall(**locale)
            if done.returncode == 0 and "PUMP" not in done.stdout:
                wrong.append(f"{locale}: {done.stderr.splitlines()[0]}")
        if wrong:
            return f"where-used DÜSE-7 leaves out PUMP and exits with 0, under {wrong}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
