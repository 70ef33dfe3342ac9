#!/usr/bin/env python3
"""`verify` must doubt the date of a backdated record also when the forger leaves a version out of it."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import peerlog

from datetime import datetime, timedelta, timezone

from verify_passes_a_forged_date import unsigned


def main():
    with running(["acme", "smelt"], 2) as cluster:
        at = ["--cluster", cluster.folder, "--at", "acme", "--auditor"]
        for peer in cluster.peers:
            cluster.put_rules(peer, peerlog("rules", "standard").stdout)
        cluster.write("smelt", add={"part": [["WIRE"]], "raw": [["WIRE"]], "certificate": [["WIRE", "AS9100", "2099-01-01"]]})
        file = cluster.folder / "record.json"
        peerlog("query", *at, '?- status@smelt("WIRE", Status).', "--record", file)
        then = datetime.now(timezone.utc) - timedelta(days=300)
        backdated = json.loads(file.read_text()) | {"asked_at": f"{then:%Y-%m-%dT%H:%M:%S}Z", "today": f"{then:%Y-%m-%d}"}

        def verify(record):
            file.write_text(json.dumps(unsigned(record)))
            return peerlog("verify", "--trust-query", file, *at, must=False)

        assert "date is not confirmed" in verify(backdated).stdout
        done = verify(backdated | {"versions": {}})
        if done.returncode == 0 and "date is not confirmed" not in done.stdout:
            return [f"a record dated 300 days before its certificate was written gets exit code 0 and no warning: {done.stdout}"]
        return []


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
