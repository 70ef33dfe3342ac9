#!/usr/bin/env python3
"""A record that claims a later time than its versions held at should not get exit code 0 from `verify`.

A part passes an audit, and its certificate is then revoked. A forger dates the earlier record after the revocation, and computes its digest again.
The earlier record itself is honest, and must still be verified.
"""

import json
import os
import sys
import time

from verify_passes_false_records import digest, peerlog, running, standard_rules


def main():
    with running(["acme"], 2) as cluster:
        standard_rules(cluster, "acme")
        cluster.write("acme", add={"part": [["WIRE"]], "raw": [["WIRE"]], "certificate": [["WIRE", "AS9100", "2099-01-01"]]})
        auditor = os.environ | {"PEERLOG_URL": cluster.nodes["n0"]["url"] + "/v1/peers/acme", "PEERLOG_TOKEN": cluster.peers["acme"]["auditor_token"]}
        honest, later, forged = (cluster.folder / f"{name}.json" for name in ("honest", "later", "forged"))
        peerlog("query", '?- status("WIRE", Status).', "--record", honest, env=auditor)
        cluster.write("acme", add={"revoked": [["WIRE", "AS9100", "2020-01-01"]]})
        time.sleep(3)
        peerlog("query", '?- status("WIRE", Status).', "--record", later, env=auditor)
        record = json.loads(honest.read_text())
        if digest(record) != record["digest"]:
            raise RuntimeError("the digest is not as docs/console.md describes it")
        record["asked_at"] = json.loads(later.read_text())["asked_at"]
        forged.write_text(json.dumps(record | {"digest": digest(record)}))
        if peerlog("verify", honest, must=False, env=auditor).returncode != 0:
            return "an honest record is no longer verified once its part has been revoked"
        if peerlog("verify", forged, must=False, env=auditor).returncode == 0:
            return "a record in which WIRE is certified after its revocation gets exit code 0"
        return None


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
