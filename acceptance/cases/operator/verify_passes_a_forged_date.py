#!/usr/bin/env python3
"""A record that claims a later time than its versions held at should not get exit code 0 from `verify`.

A part passes an audit, and its certificate is then revoked. A forger dates the earlier record after the revocation, and computes its digest again.
The earlier record itself is honest, and must still be verified. The part is the asked peer's own, and then a supplier's. The forgery is tried again once all nodes have been killed, and once one has been rebuilt.
"""

import hashlib
import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import await_serving, peerlog, stop


def digest(record):
    def line(values):
        return "".join(f"t{len(v.encode())}:{v}" if isinstance(v, str) else f"d{v['date']};" if isinstance(v, dict) else f"i{v};"
                       for v in values).encode() + b"\n"

    by_name = lambda values: [each for pair in sorted(values.items()) for each in pair]
    lines = [line(record[name] for name in ("format", "peer", "query", "asked_at", "status", "form") if name in record),
             line([{"date": record["today"]}, *by_name(record["parameters"])]), line([]), line(by_name(record["versions"])),
             line(record["columns"]), *sorted(map(line, record["rows"]))]
    return "sha256:" + hashlib.sha256(b"".join(lines)).hexdigest()


def unsigned(record):
    """As a forger leaves it: with a new digest, and without the signature that would give it away."""
    return {name: value for name, value in record.items() if name != "signature"} | {"digest": digest(record)}


def main(maker):
    with running(["acme", "smelt"], 2) as cluster:
        cluster.put_rules(maker, peerlog("rules", "standard").stdout)
        cluster.write(maker, add={"part": [["WIRE"]], "raw": [["WIRE"]], "certificate": [["WIRE", "AS9100", "2099-01-01"]]})
        auditor = os.environ | {"PEERLOG_URL": cluster.nodes["n0"]["url"] + "/v1/peers/acme", "PEERLOG_TOKEN": cluster.peers["acme"]["auditor_token"]}
        honest, later, forged = (cluster.folder / f"{name}.json" for name in ("honest", "later", "forged"))
        peerlog("query", f'?- status@{maker}("WIRE", Status).', "--record", honest, env=auditor)
        cluster.write(maker, add={"revoked": [["WIRE", "AS9100", "2020-01-01"]]})
        time.sleep(3)
        peerlog("query", f'?- status@{maker}("WIRE", Status).', "--record", later, env=auditor)
        record = json.loads(honest.read_text())
        if digest(record) != record["digest"]:
            raise RuntimeError("the digest is not as docs/console.md describes it")
        record["asked_at"] = json.loads(later.read_text())["asked_at"]
        forged.write_text(json.dumps(unsigned(record)))
        if peerlog("verify", honest, must=False, env=auditor).returncode != 0:
            return "an honest record is no longer verified once its part has been revoked"
        if peerlog("verify", "--trust-query", forged, must=False, env=auditor).returncode == 0:
            return "a record in which WIRE is certified after its revocation gets exit code 0"
        for node in cluster.nodes:
            stop(cluster, node, signal.SIGKILL)
        cluster.up()
        if not await_serving(cluster, 60):
            raise RuntimeError("the nodes did not come back")
        codes = [peerlog("verify", "--trust-query", each, must=False, env=auditor).returncode for each in (honest, forged)]
        if codes != [0, 5]:
            return f"after a restart, the honest and the forged record get the exit codes {codes}"
        stop(cluster, "n0", signal.SIGKILL)
        shutil.rmtree(cluster.node_folder("n0") / "data")
        cluster.up()
        if not await_serving(cluster, 60):
            raise RuntimeError("the emptied node did not come back")
        codes = [peerlog("verify", "--trust-query", each, must=False, env=auditor).returncode for each in (honest, forged)]
        if codes != [0, 5]:
            return f"after a node was rebuilt, the honest and the forged record get the exit codes {codes}"
        return None


if __name__ == "__main__":
    try:
        bug = main("acme") or main("smelt")
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
