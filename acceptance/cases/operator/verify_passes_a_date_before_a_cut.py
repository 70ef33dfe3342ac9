#!/usr/bin/env python3
"""`verify` should warn of a record that is dated before a supplier's certificate was written, also if the buyer changed its bill just after that date.

acme buys WIRE and ROD, neither certified, and then drops WIRE from its bill. Over a minute later smelt certifies both, and acme buys WIRE again. A forger makes a record of the former bill with the
later certificate, and dates it just before the bill changed. The control is the same forgery for ROD, which stays in its bill.
"""

import json
import os
import sys
import time
from datetime import datetime, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import peerlog
from verify_passes_a_forged_date import unsigned


def main():
    with running(["acme", "smelt"], 2) as cluster:
        auditor = os.environ | {"PEERLOG_URL": cluster.nodes["n0"]["url"] + "/v1/peers/acme", "PEERLOG_TOKEN": cluster.peers["acme"]["auditor_token"]}
        for peer in cluster.peers:
            cluster.put_rules(peer, peerlog("rules", "standard").stdout)
        parts = {"CART": "ROD", "FAN": "WIRE"}
        cluster.write("smelt", add={name: [[part] for part in parts.values()] for name in ("part", "raw")})
        bought = cluster.write("acme", add={"bom": [[product, part, "smelt", 1] for product, part in parts.items()]})
        time.sleep(3)
        then = datetime.now(timezone.utc)
        time.sleep(5)
        cluster.write("acme", remove={"bom": [["FAN", "WIRE", "smelt", 1]]})
        time.sleep(75)
        certified = cluster.write("smelt", add={"certificate": [[part, "AS9100", "2099-01-01"] for part in parts.values()]})
        cluster.write("acme", add={"bom": [["FAN", "WIRE", "smelt", 1]]})
        said = {}
        for product in parts:
            text, file = f'?- component("{product}", Part, Maker, _, _), status@Maker(Part, Status).', cluster.folder / "record.json"
            peerlog("query", text, "--record", file, env=auditor)
            answer = cluster.query("acme", text, as_of={"acme": bought, "smelt": certified})
            record = json.loads(file.read_text()) | {"asked_at": f"{then:%Y-%m-%dT%H:%M:%S}Z", "today": str(then.date()), "versions": answer.versions, "rows": list(map(list, answer.rows))}
            file.write_text(json.dumps(unsigned(record)))
            done = peerlog("verify", "--trust-query", file, must=False, env=auditor)
            said[product] = done.returncode, done.stdout
            print(record["rows"], done.returncode, done.stdout, done.stderr)
        if "date is not confirmed" not in said["CART"][1]:
            raise RuntimeError("the control got no warning")
        if said["FAN"][0] == 0 and "date is not confirmed" not in said["FAN"][1]:
            return "a record that is dated 80 s before its certificate was written is verified with no doubt of its date"
        return None


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
