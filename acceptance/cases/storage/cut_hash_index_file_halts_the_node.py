"""A hash index file is cut short under a node that has been auditing for a while. The node must drop the file and
go on. The control leaves the file alone."""

import contextlib
import os
import random
import threading
import time

from _copies import CONTROL, NO_REPLY, alive, folder, in_step, main, need, started
from common import log_of, peerlog

PRODUCTS, PARTS = 1500, 100


def case():
    with started(["acme"], 2, settings=["query.cache = 1MiB"]) as cluster:
        need(in_step(cluster, "acme"), "the copies do not serve")
        cluster.put_rules("acme", peerlog("rules", "standard").stdout)
        parts = [(product, i) for product in range(PRODUCTS) for i in range(PARTS)]
        files = {
            "part": ["id"] + [f"P{p}-{i}" for p, i in parts],
            "raw": ["part"] + [f"P{p}-{i}" for p, i in parts if 10 * i + 1 >= PARTS],
            "certificate": ["part,standard,expires"] + [f"P{p}-{i},AS9100,2099-01-01" for p, i in parts],
            "bom": ["assembly,part,supplier,quantity"]
            + [f"P{p}-{(i - 1) // 10},P{p}-{i},acme,1" for p, i in parts if i],
        }
        for relation, lines in files.items():
            cluster.load_csv("acme", relation, "\n".join(lines).encode())
        node = cluster.peers["acme"]["primary"]
        pid = cluster.pid(node)

        def audit_for(seconds):
            end, results = time.monotonic() + seconds, []

            def audit():
                while time.monotonic() < end and alive(pid):
                    try:
                        answer = cluster.call(
                            "acme", "GET", f"/forms/upstream?part=P{random.randrange(PRODUCTS)}-0", token="auditor"
                        )
                        results.append(answer["status"] == "complete" and len(answer["rows"]) == PARTS)
                        answer = cluster.query("acme", f'?- source("P{random.randrange(PRODUCTS)}-0", P, M).')
                        results.append(answer.status == "complete" and len(answer.rows) == PARTS - 1)
                    except NO_REPLY as problem:
                        results.append(getattr(problem, "status", 0) == 429)

            auditors = [threading.Thread(target=audit) for _ in range(3)]
            for auditor in auditors:
                auditor.start()
            for auditor in auditors:
                auditor.join()
            return results

        need(all(audit_for(20)), "an audit failed before the fault")
        hashed, cut = folder(cluster, node, "acme") / "hashed", set()
        need(list(hashed.iterdir()), "no hash index file was built")

        def cut_each_file():
            """A lookup may meet the damage first, and then the file is dropped and built again."""
            while not CONTROL and alive(pid):
                time.sleep(1.5)
                with contextlib.suppress(OSError):
                    for file in set(hashed.iterdir()) - cut:
                        if time.time() - file.stat().st_mtime > 0.5 and file.stat().st_size:
                            os.truncate(file, file.stat().st_size // 2)
                            cut.add(file)

        threading.Thread(target=cut_each_file, daemon=True).start()
        results = audit_for(25)
        print(
            f"expected a live node and right answers; after {len(cut)} cuts, alive: {alive(pid)}, right: {sum(results)} of {len(results)}"
        )
        if not alive(pid):
            print(
                "\n".join(
                    [
                        line
                        for line in log_of(cluster, node).splitlines()
                        if "InternalError" in line or "HashIndex" in line
                    ][-4:]
                )
            )
            return ["the whole node halted"]
        return ["audits failed"] * (not all(results))


main(case)
