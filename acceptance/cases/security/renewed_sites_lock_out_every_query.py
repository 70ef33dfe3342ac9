#!/usr/bin/env python3
"""A member fills another's node with sites that it keeps alive, in the names of all the peers that its own node hosts.

Should: "A member's frames can't fill a node's memory" (SECURITY.md), and 429 is for overload.
Tries: it is the true origin of every site, so it may renew their leases, and no one name holds much. Once it hangs up, they must go.
"""

import time
import urllib.request

from member import Member, goal, main, outcome, require, running

NAMES = ["acme", "other", "mal", "p3", "p4", "p5", "p6", "p7", "p8"]


def held(cluster):
    text = urllib.request.urlopen(cluster.nodes["n0"]["url"] + "/metrics").read().decode()
    return next(float(line.split()[1]) for line in text.splitlines() if line.startswith("peerlog_request_memory_bytes"))


def case():
    with running(NAMES, 3, java_options="-Xmx512m") as cluster:  # mal's node holds no copy of acme
        cluster.put_rules("acme", '.export part.\npart("K-7731").')
        question = "?- part(P)."
        require(outcome(cluster, "acme", question) == "complete", "an honest query does not complete")

        hosted = [name for name in NAMES if "n2" in (cluster.peers[name]["primary"], cluster.peers[name]["replica"])]
        mal = Member(cluster, "mal").connect(0)
        keys = [(f"{number:08000}",) for number in range(200)]
        for frame in range(160):
            mal.peer = mal.peer_ids[hosted[frame % len(hosted)]]
            mal.send(0, mal.attempt(token=f"t{frame}").work(mal.call("acme", goal("part", "b"), *keys), millis=2**31 - 1))
            time.sleep(0.05)
        time.sleep(36)
        print(f"after {mal.renewals} renewals n0 holds {held(cluster) / 1e6:.0f} MB")
        require(held(cluster) > 140e6, "the sites do not fill the node")
        results = [outcome(cluster, "acme", question, token=token, deadline_ms=3000) for token in ("auditor", "owner") * 4]
        if refused := sum(result != "complete" for result in results):
            return f"sites that their origin keeps alive made a node refuse {refused} of {len(results)} queries"
        mal.hang_up()
        time.sleep(3)
        if held(cluster) > 5e6:
            return f"n0 still holds {held(cluster) / 1e6:.0f} MB after their origin has hung up"


main(case)
