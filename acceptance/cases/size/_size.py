"""What the cases of size share: nodes with one core each, loads, and forms whose rows are only counted."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from cluster import Cluster, default_launcher, free_ports
from common import await_serving, configure

CONTROL = "--control" in sys.argv
SITE = ["AS9100", "SC-1", "certifier", "2020-01-01", "2099-01-01"]


def start(cluster, node, heap, cores):
    """Starts a node on those cores."""
    environment = os.environ | {"PEERLOG_JAVA_OPTS": f"-Xmx{heap}"}
    command = ["taskset", "-c", ",".join(map(str, cores)), cluster.launcher, "node", cluster.node_folder(node)]
    with open(cluster.node_folder(node) / "node.log", "ab") as log:
        process = subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    threading.Thread(target=process.wait, daemon=True).start()
    return process


def create(folder, peers, nodes, *options, base=None):
    (folder / "peers.txt").write_text("\n".join(peers) + "\n")
    subprocess.run(
        [
            default_launcher(),
            "cluster",
            "init",
            folder / "cluster",
            "--peers",
            folder / "peers.txt",
            "--nodes",
            str(nodes),
            "--base-port",
            str(base or free_ports(4 * nodes)),
            *options,
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    return Cluster(folder / "cluster")


@contextlib.contextmanager
def one_core_nodes(peers, nodes, heap, *options, settings=()):
    """A fresh cluster whose nodes have one core each. `heap` is one size, or one for each node."""
    folder = Path(tempfile.mkdtemp(prefix="peerlog-"))
    cluster = create(folder, peers, nodes, *options)
    cores = sorted(os.sched_getaffinity(0))
    cluster.processes = {}

    def begin(node):
        number = int(node[1:])
        cluster.processes[node] = start(
            cluster, node, heap if isinstance(heap, str) else heap[number], [cores[number % len(cores)]]
        )

    cluster.begin = begin
    try:
        for node in cluster.nodes:
            for line in settings:
                configure(cluster, node, line)
            begin(node)
        if not await_serving(cluster, 90):
            raise RuntimeError("the nodes did not serve")
        yield cluster
    finally:
        for process in cluster.processes.values():
            process.send_signal(signal.SIGKILL)
        time.sleep(0.5)
        if not os.environ.get("PEERLOG_KEEP"):
            shutil.rmtree(folder, ignore_errors=True)


def connect(cluster, peer, copy="primary", timeout=600):
    return http.client.HTTPConnection(urlsplit(cluster.nodes[cluster.peers[peer][copy]]["url"]).netloc, timeout=timeout)


def lines_of(tables, mode):
    for relation, rows in tables.items():
        piece = [json.dumps({"relation": relation, "mode": mode})]
        for row in rows:
            piece.append(row if isinstance(row, str) else json.dumps(row))
            if len(piece) == 2000:
                yield ("\n".join(piece) + "\n").encode()
                piece = []
        yield ("\n".join(piece) + "\n").encode()
    yield b'{"end": true}\n'


def load(cluster, peer, mode="add", options="", **tables):
    """One POST /load. A row is a list, or its JSON."""
    with contextlib.closing(connect(cluster, peer, timeout=1500)) as connection:
        headers = {"Content-Type": "application/json", "Authorization": "Bearer " + cluster.peers[peer]["owner_token"]}
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):
            connection.request("POST", f"/v1/peers/{peer}/load{options}", lines_of(tables, mode), headers)
        response = connection.getresponse()
        reply = response.read()
    if response.status != 200:
        raise RuntimeError(f"the load at {peer} gave {response.status}: {reply[:600]}")
    return json.loads(reply)


@dataclass
class Told:
    status: str = "no verdict"
    rows: list = field(default_factory=list)
    verdict: dict = field(default_factory=dict)
    size: int = 0
    seconds: float = 0.0

    @property
    def is_complete(self):
        return self.status == "complete"

    def __str__(self):
        missing = "".join(
            f" {each['peer']}:{each['reason']} ({each.get('detail', '')[:110]})"
            for each in self.verdict.get("missing", [])[:3]
        )
        stats = self.verdict.get("stats", {})
        return f"{self.status}{missing}, {stats.get('rows', 0)} rows, {self.seconds:.1f} s"


def ask(cluster, peer, form=None, deadline=30, copy="primary", keep=False, token=None, more=None, **parameters):
    """Asks a form, or `more["query"]`. The rows are parsed only with `keep`."""
    request = (
        {"deadline_ms": int(deadline * 1000)}
        | ({"form": form, "parameters": parameters} if form else {})
        | (more or {})
    )
    told, began = Told(), time.monotonic()
    try:
        with contextlib.closing(connect(cluster, peer, copy, deadline + 60)) as connection:
            headers = {
                "Content-Type": "application/json",
                "Authorization": "Bearer " + (token or cluster.peers[peer]["auditor_token"]),
            }
            connection.request("POST", f"/v1/peers/{peer}/query", json.dumps(request), headers)
            response = connection.getresponse()
            if response.status != 200:
                told.status = f"HTTP {response.status} {response.read()[:220].decode(errors='replace').strip()}"
            unended = []
            while response.status == 200 and (piece := response.read1(1 << 20)):
                told.size += len(piece)
                unended.append(piece)
                if b"\n" not in piece:
                    continue
                *lines, rest = b"".join(unended).split(b"\n")
                unended = [rest]
                for line in lines:
                    if line.startswith(b'{"rows"'):
                        told.rows += json.loads(line)["rows"] if keep else []
                    elif line.strip() and "status" in (verdict := json.loads(line)):
                        told.verdict, told.status = verdict, verdict["status"]
    except (OSError, http.client.HTTPException) as error:
        told.status = f"no verdict: {error!r}"
    told.seconds = time.monotonic() - began
    return told


def together(*jobs):
    with ThreadPoolExecutor(len(jobs)) as pool:
        return [future.result() for future in [pool.submit(job) for job in jobs]]


def metrics(cluster, node):
    with contextlib.closing(
        http.client.HTTPConnection(urlsplit(cluster.nodes[node]["url"]).netloc, timeout=30)
    ) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line and line[0] != "#"}


def conclude(expected, bug):
    print("expected:", expected)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
