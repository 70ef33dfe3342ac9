#!/usr/bin/env python3
"""`verify` should not pass in silence a record that is dated before its facts were written.

A part gets its certificate and is audited. A forger dates that record a week earlier, and computes its digest again. The honest record must be verified with no warning.
"""

import json
import os
import sys
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import peerlog
from verify_passes_a_forged_date import unsigned


def main():
    with running(["acme", "smelt"], 2) as cluster:
        auditor = os.environ | {"PEERLOG_URL": cluster.nodes["n0"]["url"] + "/v1/peers/acme", "PEERLOG_TOKEN": cluster.peers["acme"]["auditor_token"]}
        honest, forged = cluster.folder / "honest.json", cluster.folder / "forged.json"
        then = datetime.now(timezone.utc) - timedelta(days=7)
        for maker in ("smelt", "acme"):
            cluster.put_rules(maker, peerlog("rules", "standard").stdout)
            cluster.write(maker, add={"part": [["WIRE"]], "raw": [["WIRE"]], "certificate": [["WIRE", "AS9100", "2099-01-01"]]})
            peerlog("query", f'?- status@{maker}("WIRE", Status).', "--record", honest, env=auditor)
            record = json.loads(honest.read_text()) | {"asked_at": f"{then:%Y-%m-%dT%H:%M:%S}Z", "today": f"{then:%Y-%m-%d}"}
            forged.write_text(json.dumps(unsigned(record)))
            if "WARNING" in peerlog("verify", honest, env=auditor).stdout:
                return "an honest record gets a warning"
            said = peerlog("verify", "--trust-query", forged, env=auditor).stdout
            if "date is not confirmed" not in said or maker not in said.partition("date is not confirmed")[2]:
                return f"a record that is dated a week before its certificate was written gets: {said}"
        return None


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
