"""A node's `data/` is turned back to a copy that was made while the node was stopped. What an auditor has read since is gone from the
disclosure log, which must then show a gap. In the control the node was killed before the copy was made, and not stopped in order."""

import json
import shutil
import signal

from _copies import CONTROL, in_step, kill, main, need, post, started, until


def disclosures(cluster):
    return json.dumps(cluster.call("acme", "GET", "/disclosures"))


def restart(cluster, node):
    cluster.start_node(node)
    need(in_step(cluster, "acme"), "the copies did not meet again")


def case():
    with started(["acme"], 2) as cluster:
        node = cluster.peers["acme"]["primary"]
        data, saved = cluster.node_folder(node) / "data", cluster.folder / "saved"
        need(in_step(cluster, "acme"), "the copies did not meet")
        cluster.put_rules("acme", ".decl f(x: text). .export f.")
        token = post(cluster, "acme", "/tokens", {"name": "dana"})["token"]
        kill(cluster, node, signal.SIGKILL if CONTROL else signal.SIGTERM)
        shutil.copytree(data, saved)
        restart(cluster, node)
        cluster.write("acme", add={"f": [["secret"]]})
        need(cluster.query("acme", "?- f(X).", token=token).rows, "the auditor read nothing")
        need(until(lambda: "dana" in disclosures(cluster), 10), "the read was not logged")
        kill(cluster, node)
        shutil.rmtree(data)
        saved.rename(data)
        restart(cluster, node)
        log = disclosures(cluster)
        return [] if "dana" in log or '"lost"' in log else [f"the log has neither the read nor a gap: {log}"]


main(case)
