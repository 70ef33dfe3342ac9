"""A recall waits for a supplier that is down. forge withdraws its exports. Seconds later the client is first sent forge's notice, as `complete`.

In the control, forge withdraws them before the recall is asked.
"""

import concurrent.futures
import json
import signal
import time

from _members import CONTROL, PAST, conclude, each, edited, members, standard_rules


def recall(cluster):
    """The lines of the answer, each with the time of its arrival."""
    body = json.dumps({"form": "recalls", "parameters": {"part": "WING", "lot": "*"}, "deadline_ms": 120_000}).encode()
    with cluster.request("acme", "POST", "/query", body, token="auditor", timeout=130) as response:
        return [(time.monotonic(), json.loads(line)) for line in response if line.strip()]


def case():
    with members("acme", "forge", "idle", "slow", nodes=5) as cluster:
        narrowed = edited(
            standard_rules(),
            ".export source, component, status,",
            ".export source, component to self.\n.export status,",
        )
        cluster.write(
            "forge",
            {"part": each("STRUT"), "raw": each("STRUT"), "notice": [["N-18", "STRUT", "forge", "*", "crack", PAST]]},
        )
        cluster.write("slow", {"part": each("PIN"), "raw": each("PIN")})
        cluster.write(
            "acme", {"part": each("WING"), "bom": [["WING", "STRUT", "forge", 1], ["WING", "PIN", "slow", 1]]}
        )
        nodes_of_slow = [cluster.peers["slow"][copy] for copy in ("primary", "replica")]

        with concurrent.futures.ThreadPoolExecutor() as threads:
            try:
                for node in nodes_of_slow:
                    cluster.signal(node, signal.SIGSTOP)
                if CONTROL:
                    cluster.put_rules("forge", narrowed)
                answer = threads.submit(recall, cluster)
                time.sleep(8)
                cluster.put_rules("forge", narrowed)
                withdrawn_at = time.monotonic()
                time.sleep(5)
            finally:
                for node in nodes_of_slow:
                    cluster.signal(node, signal.SIGCONT)
            lines = answer.result()
        verdict = lines[-1][1]
        return [
            f"{at - withdrawn_at:.1f} s after the withdrawal was acknowledged, the client got {row[:9]}. The verdict is {verdict['status']}"
            for at, line in lines
            for row in line.get("rows", [])
            if "N-18" in row and at > withdrawn_at + 2
        ]


conclude(case)
