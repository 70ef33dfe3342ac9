#!/usr/bin/env python3
"""A supplier's nightly sync is struck at each of its steps, while a customer audits and small writes go on.

Each night's files change every row of four relations, and every row names its night. So any mix of two nights shows:
in the customer's audit, whose lines lie at both ends of the bill, or in a count through each index at each copy.
A node is killed, paused or emptied, or its ext4 disk drops all that was not synced. That needs root, and namespaces of its own.
"""

import contextlib
import json
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _disks import NO_REPLY, main, need

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "promise-check"))
from cluster import Cluster
from common import await_serving
from machines import Machines, run

LINES = 80_000
SUPPLIER, CUSTOMER = "gearco", "acme"
PRIMARY, REPLICA = "n0", "n1"  # The supplier's. The customer's primary is on n2, which is never struck.
FAULTS = [
    ("receiving", "kill", [PRIMARY]),
    ("saving", "kill", [PRIMARY]),
    ("saving", "kill", [REPLICA]),
    ("saving", "power", [PRIMARY]),
    ("saving", "power", [REPLICA]),
    ("saving", "power", [PRIMARY, REPLICA]),
    ("saving", "term", [REPLICA]),
    ("saving", "pause", [REPLICA]),
    ("saving", "wipe", [PRIMARY]),
    ("last part", "kill", [PRIMARY]),
    ("last part", "power", [REPLICA]),
    ("acknowledged", "power", [PRIMARY, REPLICA]),
]
CENSUS = """nights(N) :- bom(_, _, _, N). nights(N) :- certificate(_, _, _, D), N = D - 2020-01-01.
    ?- nights(Night), Lines = count { A, P : bom(A, P, _, _) }, Bought = count { B, Q : bom(B, Q, gearco, _) },
       Parts = count { R : part(R) }, Raw = count { S : raw(S) }."""


def own_parts(night):
    return [f"A{night}", f"SEAL-OF-NIGHT-{night}"]


def files(night):
    first, last = own_parts(night)
    parts = ["GEARBOX", first, last]
    tables = {
        "part": [[part] for part in parts] + [[f"OTHER-{i}"] for i in range(100)],
        "bom": [["GEARBOX", first, SUPPLIER, night], [first, last, SUPPLIER, night]]
        + [[f"OTHER-{i % 100}", f"M-{i}", SUPPLIER, night] for i in range(LINES)],
        "raw": [[last]],
        "certificate": [[part, "AS9100", "2099-01-01", f"2020-01-{1 + night:02}"] for part in parts],
    }
    for relation, rows in tables.items():
        yield json.dumps({"relation": relation, "mode": "replace"}).encode() + b"\n"
        for start in range(0, len(rows), 2000):
            yield "".join(json.dumps(row) + "\n" for row in rows[start : start + 2000]).encode()
    yield b'{"end": true}\n'


class Check:
    def __init__(self, machines):
        self.machines, self.cluster = machines, Cluster(machines.folder)
        self.findings, self.nights, self.revoked = [], {}, []
        self.least_night, self.audits = 0, 0
        self.is_over = threading.Event()

    def expect(self, condition, finding):
        if not condition:
            self.findings.append(finding)

    def saw(self, night, version, least):
        self.expect(night >= least, f"night {night} was read after night {least} was acknowledged or read")
        self.expect(self.nights.setdefault(version, night) == night, f"version {version} held two nights")
        self.least_night = max(self.least_night, night)

    def sync(self, night):
        """The version, or None if it was not acknowledged."""
        with contextlib.suppress(*NO_REPLY):
            path = "/load?allow_removals=true"
            version = self.cluster.call(SUPPLIER, "POST", path, files(night), "application/x-ndjson")["version"]
            self.saw(night, version, 0)
            return version
        return None

    def audit(self):
        least = self.least_night
        body = json.dumps({"form": "upstream", "parameters": {"part": "K-1"}, "deadline_ms": 1000}).encode()
        with self.cluster.request(CUSTOMER, "POST", "/query", body, token="auditor") as response:
            head, *batches, verdict = (json.loads(line) for line in response if b'"waiting"' not in line)
        if verdict.get("status") == "complete":
            rows = [dict(zip(head["columns"], row, strict=True)) for each in batches for row in each.get("rows", [])]
            passed = sorted(row["Part"] for row in rows if row["Status"] == "certified")
            night = int(passed[0][1:]) if passed and passed[0][1:].isdigit() else -1
            self.expect(passed == sorted(["K-1", "GEARBOX", *own_parts(night)]) and len(rows) == 4, f"audit: {rows}")
            self.saw(night, verdict["versions"][SUPPLIER], least)
            self.audits += 1

    def revoke(self):
        row = [f"GONE-{time.monotonic_ns()}", "AS9100", "2021-01-01"]  # No such part is listed.
        body = json.dumps({"add": {"revoked": [row]}}).encode()
        self.cluster.call(SUPPLIER, "POST", "/facts?skip_check=revocations", body, timeout=60)
        self.revoked.append(row[0])

    def repeat(self, action):
        while not self.is_over.wait(0.05):
            with contextlib.suppress(*NO_REPLY):
                action()

    def census(self, copy, version=None):
        least, revoked = self.least_night if version is None else 0, set(self.revoked)
        as_of = version and {SUPPLIER: version}
        answer = self.cluster.query(SUPPLIER, CENSUS, copy=copy, token="owner", as_of=as_of)
        need(answer.status == "complete", f"the count is {answer}")
        night = answer.rows[0][0] if answer.rows else -1
        self.expect(answer.rows == [(night, LINES + 2, LINES + 2, 103, 1)], f"the {copy} holds {answer.rows}")
        self.saw(night, answer.versions[SUPPLIER], least)
        held = self.cluster.query(SUPPLIER, "?- revoked(P, _, _).", copy=copy, token="owner").rows
        self.expect(revoked <= {part for (part,) in held}, f"the {copy} has lost a small write")
        return night

    def has_reached(self, moment):
        for load in self.cluster.call(SUPPLIER, "GET", "/load")["loads"]:
            if moment == "receiving":
                return load["done"] > LINES / 4
            share = load["done"] / load["total"] if load["phase"] == "saving" and load["total"] else 0
            return share == 1 if moment == "last part" else share > 0.4
        return False

    def pause(self, node):
        self.machines.signal(node, signal.SIGSTOP)
        time.sleep(3)
        self.machines.signal(node, signal.SIGCONT)

    def strike(self, how, nodes):
        if how == "pause":
            self.pause(*nodes)
            return
        for node in nodes:
            if how == "power":
                self.machines.cut_power(node)
            self.machines.signal(node, signal.SIGTERM if how == "term" else signal.SIGKILL)
        for node in nodes:
            need(self.machines.await_exit(node), f"{node} did not stop")
            need(how != "power" or self.machines.remount(node), "the power cut lost nothing")
            if how == "wipe":
                shutil.rmtree(self.machines.data(node) / "peers")
        time.sleep(0.5)  # Audits read the other copy alone.
        for node in nodes:
            self.machines.start(node)

    def struck_sync(self, pool, night, moment, how, nodes):
        """Returns whether the night was undone."""
        old, upload = self.least_night, pool.submit(self.sync, night)
        while not upload.done() and (moment == "acknowledged" or not self.has_reached(moment)):
            time.sleep(0.002)
        self.strike(how, nodes)
        version = upload.result()
        self.expect(await_serving(self.cluster, 120), f"the copies do not recover from {how} of {nodes}")
        self.revoke()  # It takes the version that the parts were for, if no other has.
        held = {self.census(copy) for copy in ("primary", "replica")}
        self.expect(held in ({night}, {night if version else old}), f"night {night}, at {version}, left {held}")
        print(f"{moment}, {how} {nodes}: acknowledged as {version}; the copies hold night {held}", flush=True)
        return held == {old}

    def run(self):
        standard = self.cluster.command("rules", "standard").stdout
        for peer in (SUPPLIER, CUSTOMER):
            self.cluster.put_rules(peer, standard)
        product = {"part": [["K-1"]], "bom": [["K-1", "GEARBOX", SUPPLIER, 1]]}
        self.cluster.write(CUSTOMER, add=product | {"certificate": [["K-1", "AS9100", "2099-01-01"]]})
        need(self.sync(1), "the first night was not saved")
        with ThreadPoolExecutor(3) as pool:
            others = [pool.submit(self.repeat, action) for action in (self.audit, self.revoke)]
            try:
                undone = [self.struck_sync(pool, night, *fault) for night, fault in enumerate(FAULTS, start=2)]
            finally:
                self.is_over.set()
            for other in others:
                other.result()
        for version in {night: version for version, night in sorted(self.nights.items())}.values():
            self.census("replica", version)
        print(f"{self.audits} complete audits, {len(self.revoked)} small writes, {sum(undone)} nights undone")
        need(self.findings or self.audits > 100 and sum(undone) >= 4, "too few faults struck in the middle")
        return self.findings


def case():
    run("ip", "link", "set", "lo", "up")
    with tempfile.TemporaryDirectory(prefix="peerlog-") as scratch:
        cores = sorted(os.sched_getaffinity(0))
        machines = Machines(Path(scratch), [SUPPLIER, "idle", CUSTOMER], 3, cores, {}, "-Xmx512m")
        try:
            for node in machines.nodes:
                machines.mount(node)
                machines.start(node)
            check = Check(machines)
            need(await_serving(check.cluster, 120), "the nodes did not start")
            return check.run()
        finally:
            for node in machines.processes:
                machines.signal(node, signal.SIGKILL)
                machines.await_exit(node)
            for node in machines.mounted:
                run("umount", machines.data(node), check=False)


if sys.argv[1:] != ["--inside"]:
    os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", __file__, "--inside"])
main(case)
