#!/usr/bin/env python3
"""Small ways in which the command line does not do what docs/command-line.md says, or passes over a mistake in silence.

Each is printed, and any one fails the case.
"""

import hashlib
import json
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


def documented_digest(record):
    """The five kinds of line that "Audit records" lists."""
    line = lambda values: "".join(f"t{len(v.encode())}:{v}" if isinstance(v, str) else f"i{v};" for v in values).encode() + b"\n"
    lines = [line(record[name] for name in ("format", "peer", "query", "asked_at", "status")), line([]),
             line(each for pair in sorted(record["versions"].items()) for each in pair), line(record["columns"]), *sorted(map(line, record["rows"]))]
    return "sha256:" + hashlib.sha256(b"".join(lines)).hexdigest()


def main():
    with running(["acme"], 2) as cluster:
        top, at, wrong = cluster.folder, ("--cluster", cluster.folder, "--at", "acme"), []
        (top / "part.csv").write_text("id\nA\n")
        (top / "bomm.csv").write_text("assembly,part,supplier,quantity\nA,B,acme,1\n")
        done = peerlog("load", top / "part.csv", top / "bomm.csv", *at, must=False)
        if "bomm" not in done.stderr:
            wrong.append("at a new peer, a misnamed bomm.csv gives: " + done.stderr.splitlines()[0].rsplit("/", 1)[-1])

        (top / "part.csv").write_text("id\nA\u034f\nB\ufe0f\nC\u3164\n", encoding="utf-8")
        if peerlog("load", top / "part.csv", *at, must=False).returncode == 0:
            wrong.append("`load` takes identifiers that end in the invisible U+034F, U+FE0F and U+3164")

        standard_rules(cluster, "acme")
        cluster.write("acme", add={"part": [["A"]], "bom": [["A", "B", "nobody", 1]]})
        done = peerlog("why", *at, "--row", "Part=B", '?- source("A", Part, Maker).', must=False)
        if done.returncode == 0 and "INCOMPLETE" not in done.stderr:
            wrong.append("`why` exits with 0, and says nothing, when the answer is incomplete")

        done = peerlog("query", *at, "--as-of", "acmee=1", '?- makes("A").', must=False)
        if done.returncode == 0 and "acmee" not in done.stderr:
            wrong.append("`--as-of acmee=1` is ignored, and the latest version is read")

        os.mkfifo(top / "pipe")
        reader = os.open(top / "pipe", os.O_RDONLY | os.O_NONBLOCK)
        peerlog("query", *at, '?- makes("A").', "--record", top / "pipe", must=False)
        os.close(reader)
        if not (top / "pipe").is_fifo():
            wrong.append("`--record` deletes a named pipe or a device, and puts a file in its place")

        peerlog("query", *at, "?- accepted(S).", "--record", top / "record.json")
        record = json.loads((top / "record.json").read_text())
        page = Path(default_launcher()).with_name("docs") / "command-line.md"
        if "`status`\n2. the peer and reason" in page.read_text(encoding="utf-8") and documented_digest(record) != record["digest"]:
            wrong.append("the digest that docs/command-line.md describes is not the record's")
        print("\n".join(wrong))
        return wrong and f"{len(wrong)} faults; see above"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
