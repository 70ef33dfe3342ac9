"""A portfolio that is too large for one go is asked again in ranges, and can then read a maker at a later version than at first.

The maker takes one uncertified part out of its bill with each write. For the query's first seconds, its replies are lost.
Its disclosure log says which version the query read. A complete answer must be of that version, with that version's findings.
The control has the same fault, and a portfolio that is small enough for one go. This needs `nft`, and makes its own network namespace.
"""

import json
import os
import re
import subprocess
import sys
import threading

from cluster import running
from common import eventually, port_of

if os.environ.get("CASE_NAMESPACE") != str(os.getpid()):
    os.execvpe(
        "unshare",
        ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv],
        os.environ | {"CASE_NAMESPACE": str(os.getpid())},
    )
PRODUCTS, PARTS, BAD, CUT_SECONDS = 100, 20 if "--control" in sys.argv else 1000, 1000, 6


def load(cluster, peer, **tables):
    tables["site_certificate"] = [[peer, "AS9100", "1", "body", "2020-01-01", "2099-01-01"]]
    lines = [x for name, rows in tables.items() for x in [{"relation": name, "mode": "add"}, *rows]] + [{"end": True}]
    return cluster.call(
        peer, "POST", "/load", "\n".join(map(json.dumps, lines)).encode(), "application/x-ndjson", timeout=300
    )["version"]


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)


def deafen(cluster, node):
    """Drops what other nodes send to this one over its open links."""
    sockets = subprocess.run(["ss", "-Htanp"], capture_output=True, text=True, check=True).stdout.splitlines()
    ports = {re.search(r":(\d+)$", line.split()[3])[1] for line in sockets if f"pid={cluster.pid(node)}," in line} - {
        str(port_of(cluster, node))
    }
    links = ", ".join(str(port_of(cluster, each) + 1) for each in cluster.nodes)
    nft(
        f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp dport {{ {', '.join(ports)} }} drop; tcp dport {{ {links} }} tcp flags syn drop; }}; }}"
    )


def main(cluster):
    for peer in cluster.peers:
        cluster.put_rules(peer, cluster.command("rules", "standard").stdout)
    tops, leaves = (
        [f"K-{i}" for i in range(PRODUCTS)],
        [(f"K-{i}", f"R-{i}-{j}-" + "x" * 200) for i in range(PRODUCTS) for j in range(PARTS)],
    )
    bad = [["GEAR", f"BAD-{k}", "maker", 1] for k in range(BAD)]
    load(
        cluster,
        "prime",
        part=[[k] for k in tops] + [[p] for _, p in leaves],
        raw=[[p] for _, p in leaves],
        product=[[k] for k in tops],
        bom=[[k, p, "prime", 1] for k, p in leaves] + [[k, "GEAR", "maker", 1] for k in tops],
    )
    base = load(cluster, "maker", part=[["GEAR"]], bom=bad)
    cluster.call("prime", "GET", "/forms/upstream?part=K-0", token="auditor")  # opens the links

    def remove_one_by_one():
        for line in bad[1:]:
            if done.wait(0.05):
                return
            cluster.write("maker", remove={"bom": [line]})

    def logged():
        pages = [cluster.call("maker", "GET", "/disclosures?limit=10000", copy=copy) for copy in ("primary", "replica")]
        return [
            e["version"]
            for page in pages
            for e in page["disclosures"]
            if e.get("query") == answer["query_id"] and "version" in e
        ]

    done = threading.Event()
    (writer := threading.Thread(target=remove_one_by_one, daemon=True)).start()
    deafen(cluster, cluster.peers["prime"]["primary"])
    threading.Timer(CUT_SECONDS, nft, ["delete table ip cut"]).start()
    answer = cluster.call("prime", "GET", "/forms/portfolio?deadline_ms=110000", token="auditor", timeout=120)
    done.set()
    writer.join()
    if answer["status"] != "complete":
        print("incomplete:", answer["missing"])
        return 0 if all(m["reason"] == "version_gone" for m in answer["missing"]) else 2
    if not (versions := eventually(logged, 40)):
        print("the maker has logged nothing of the query")
        return 2
    first, used = min(versions), answer["versions"]["maker"]
    print(
        f"expected: maker at version {first}, which its log says that the query read, and {BAD - (first - base)} findings"
    )
    print(f"got:      complete, maker at version {used}, and {answer['findings']} findings")
    return int(used != first or answer["findings"] != BAD - (first - base))


try:
    with running(["prime", "maker"], 3, "-Xmx256m") as started:
        code = main(started)
except Exception as problem:
    print("could not set the case up:", repr(problem))
    code = 2
sys.exit(code)
