#!/usr/bin/env python3
"""docs/command-line.md: "`verify` is what shows that the rows are right". docs/standard-rules.md: it "shows that the peers said what a record says".

Each of these records should fail, or at least get a warning. Each gets "Verified" and exit code 0.
 - One says that it was asked at rivet-co. With PEERLOG_URL set as the document shows, it is asked at acme instead.
 - One is dated now and passes a part whose certificate had been revoked by then. `query --as-of --record` writes it, with no editing.
"""

import hashlib
import json
import os
import subprocess
import sys
import time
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


def digest(record):
    def line(values):
        return "".join(f"t{len(v.encode())}:{v}" if isinstance(v, str) else f"d{v['date']};" if isinstance(v, dict) else f"i{v};"
                       for v in values).encode() + b"\n"

    by_name = lambda values: [each for pair in sorted(values.items()) for each in pair]
    lines = [line(record[name] for name in ("format", "peer", "query", "asked_at", "status", "form") if name in record),
             line([{"date": record["today"]}, *by_name(record["parameters"])]), line([]), line(by_name(record["versions"])),
             line(record["columns"]), *sorted(map(line, record["rows"]))]
    return "sha256:" + hashlib.sha256(b"".join(lines)).hexdigest()


def main():
    with running(["acme", "rivet-co"], 2) as cluster:
        standard_rules(cluster, "acme", "rivet-co")
        before = cluster.write("acme", add={"part": [["WIRE"]], "raw": [["WIRE"]], "certificate": [["WIRE", "AS9100", "2099-01-01"]]})
        cluster.write("rivet-co", add={"part": [["WIRE"]], "raw": [["WIRE"]]})
        auditor = os.environ | {"PEERLOG_URL": cluster.nodes["n0"]["url"] + "/v1/peers/acme", "PEERLOG_TOKEN": cluster.peers["acme"]["auditor_token"]}
        file, passed = cluster.folder / "record.json", []

        def passes():
            done = peerlog("verify", file, must=False, env=auditor)
            print(done.stdout.strip())
            return done.returncode == 0 and "warning" not in (done.stdout + done.stderr).lower()

        peerlog("query", '?- status("WIRE", Status).', "--record", file, env=auditor)
        record = json.loads(file.read_text())
        if digest(record) != record["digest"]:
            raise RuntimeError("the digest is not as docs/console.md describes it")
        record["peer"] = "rivet-co"
        file.write_text(json.dumps(record | {"digest": digest(record)}))
        if passes():
            passed.append("a record in which rivet-co calls its WIRE certified, though it has no certificate")

        cluster.write("acme", add={"revoked": [["WIRE", "AS9100", "2020-01-01"]]})
        time.sleep(3)
        peerlog("query", "--form", "upstream", "WIRE", "--as-of", f"acme={before}", "--record", file, env=auditor)
        record = json.loads(file.read_text())
        if record["rows"][0][2] == "certified" and "as_of" not in record and passes():
            passed.append("a record, asked after the revocation, in which acme's WIRE is certified")
        return passed and "verified with no warning: " + "; ".join(passed)


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
