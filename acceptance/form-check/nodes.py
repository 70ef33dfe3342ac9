"""Real nodes, with the model's copy of every version that they have acknowledged."""

import contextlib
import http.client
import json
import os
import signal
import subprocess
import time
from dataclasses import replace
from pathlib import Path

from cluster import Cluster, Refused, default_launcher, free_ports
from common import await_serving, configure
from consortium import CERTIFIERS_RULES, rules_of
from judge import Json
from model import CERTIFIER, Member
from releases import RELEASE_0_3_0, launcher_of


class Nodes:
    def __init__(
        self, folder: Path, names: list[str], count: int, earlier: set[str], settings: list[str], twins: str | None
    ) -> None:
        """The nodes in `earlier` run the last release."""
        self.names, self.earlier, self.ever_earlier = names, earlier, frozenset(earlier)
        self.launchers = {False: default_launcher(), True: launcher_of(RELEASE_0_3_0)}
        (folder / "peers.txt").write_text("\n".join([*names, CERTIFIER]) + "\n")
        init = [
            "cluster",
            "init",
            str(folder / "cluster"),
            "--peers",
            str(folder / "peers.txt"),
            "--nodes",
            str(count),
            "--base-port",
            str(free_ports(4 * count)),
        ]
        init += ["--twins", twins] if twins else []
        subprocess.run([self.launchers[bool(earlier)], *init], check=True, stdout=subprocess.DEVNULL)
        self.cluster = Cluster(folder / "cluster", java_options="-Xmx400m")
        self.standard = {
            old: subprocess.check_output([launcher, "rules", "standard"], text=True)
            for old, launcher in self.launchers.items()
        }
        self.history: dict[str, dict[int, Member]] = {peer: {0: Member()} for peer in self.cluster.peers}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.out: set[str] = set()
        """The nodes that are stopped or paused."""
        for node in set(self.cluster.nodes) - earlier:
            for setting in settings:
                configure(self.cluster, node, setting)

    def hosts(self, peer: str) -> set[str]:
        return {self.cluster.peers[peer][copy] for copy in ("primary", "replica")}

    def silent(self) -> set[str]:
        return {peer for peer in self.cluster.peers if self.hosts(peer) <= self.out}

    def start(self, node: str) -> None:
        self.cluster.launcher = self.launchers[node in self.earlier]
        self.processes[node] = self.cluster.start_node(node)

    def stop(self, node: str, how: signal.Signals) -> None:
        self.out.add(node)
        self.processes[node].send_signal(how)
        if how != signal.SIGSTOP:
            self.processes.pop(node).wait()

    def bring_back(self) -> None:
        for node in self.cluster.nodes:
            if node in self.processes:
                os.kill(self.processes[node].pid, signal.SIGCONT)
            else:
                self.start(node)
        if not await_serving(self.cluster, 180):
            raise RuntimeError("the copies do not all serve")
        self.out.clear()

    def close(self) -> None:
        for node in list(self.processes):
            self.stop(node, signal.SIGKILL)

    def version(self, peer: str) -> int:
        return max(self.history[peer])

    def latest(self, peer: str) -> Member:
        return self.history[peer][self.version(peer)]

    def become(self, peer: str, wanted: Member) -> None:
        """Raises `Refused` if the peer's checks object to the facts."""
        before = self.latest(peer)
        if wanted.habits != before.habits or self.version(peer) == 0:
            rules = (
                CERTIFIERS_RULES
                if peer == CERTIFIER
                else rules_of(wanted, self.standard["old" in wanted.habits], self.names)
            )
            self.write(
                peer, "PUT", "/rules?widen=true&discard_own_rules=true", rules, replace(before, habits=wanted.habits)
            )
        if wanted.facts != before.facts:
            change: Json = {"if_version": self.version(peer)}
            for verb, more, fewer in [("add", wanted, before), ("remove", before, wanted)]:
                change[verb] = {
                    table: sorted(extra)
                    for table, rows in more.facts.items()
                    if (extra := rows - fewer.facts.get(table, frozenset()))
                }
            flags = "?skip_check=names,quantities,assemblies,revocations,outside"
            is_earlier = self.cluster.peers[peer]["primary"] in self.earlier
            flags += "&allow_removals=true" if is_earlier else "&allow_withdrawals=true"
            past, others = before.past, set(self.cluster.peers) - {peer}
            if "old" not in wanted.habits:
                past = past.after(before.facts, wanted.facts, peer, others, "kits" in wanted.habits)
            self.write(peer, "POST", "/facts" + flags, json.dumps(change), replace(wanted, past=past))

    def write(self, peer: str, method: str, path: str, body: str, after: Member) -> None:
        """Facts are sent again until their fate is known. A conflict then means that an earlier try took effect."""
        kind = "text/plain" if method == "PUT" else "application/json"
        for attempt in range(600):
            try:
                version = self.cluster.call(peer, method, path, body.encode(), kind)["version"]
            except Refused as refusal:
                if refusal.status in (429, 503):
                    time.sleep(0.3)
                    continue
                if refusal.status != 409 or not attempt:
                    raise
                version = self.version(peer) + 1
            except (OSError, http.client.HTTPException):
                time.sleep(0.3)
                continue
            self.history[peer] = self.history[peer] | {version: after}
            return
        raise RuntimeError(f"{peer} takes no write")

    def ask(self, peer: str, copy: str, request: Json) -> Json:
        """Asks again until a verdict comes."""
        for _ in range(360):
            with contextlib.suppress(OSError, http.client.HTTPException):
                try:
                    with self.cluster.request(
                        peer, "POST", "/query", json.dumps(request).encode(), copy=copy, token="auditor"
                    ) as response:
                        lines = [json.loads(line) for line in response if line.strip() and line.endswith(b"\n")]
                    if lines and "status" in lines[-1]:
                        columns = next(line["columns"] for line in lines if "columns" in line)
                        return lines[-1] | {
                            "columns": columns,
                            "rows": [row for line in lines for row in line.get("rows", [])],
                        }
                except Refused as refusal:
                    if refusal.status not in (429, 503):
                        raise
            time.sleep(0.5)
        raise RuntimeError(f"{peer} gives no verdict")
