"""What the cases of size and load share."""

import http.client
import json
import sys
import time
from urllib.parse import urlsplit

from cluster import alive
from common import log_of

CONTROL = "--control" in sys.argv
SITE = ["AS9100", "SC-1", "certifier", "2020-01-01", "2099-01-01"]


def send(
    cluster,
    peer,
    method,
    path,
    body=None,
    kind="application/json",
    token="owner",
    timeout=120,
    copy="primary",
    accept="*/*",
):
    """The status and the reply's bytes. The status is 0 if no whole reply came."""
    connection = http.client.HTTPConnection(
        urlsplit(cluster.nodes[cluster.peers[peer][copy]]["url"]).netloc, timeout=timeout
    )
    headers = {
        "Content-Type": kind,
        "Accept": accept,
        "Authorization": "Bearer " + cluster.peers[peer].get(f"{token}_token", token),
    }
    try:
        try:
            connection.request(
                method,
                f"/v1/peers/{peer}{path}",
                json.dumps(body).encode() if isinstance(body, dict) else body,
                headers,
            )
        except (BrokenPipeError, ConnectionResetError):
            pass  # A refusal may come before the body is sent.
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        connection.close()


def lines_of(tables, mode="add"):
    """The body of POST /load, in pieces."""
    for relation, rows in tables.items():
        piece = [json.dumps({"relation": relation, "mode": mode})]
        for row in rows:
            piece.append(json.dumps(row))
            if len(piece) == 500:
                yield ("\n".join(piece) + "\n").encode()
                piece = []
        yield ("\n".join(piece) + "\n").encode()
    yield b'{"end": true}\n'


def load(cluster, peer, mode="add", options="", **tables):
    status, reply = send(cluster, peer, "POST", "/load" + options, lines_of(tables, mode), timeout=300)
    if status != 200:
        raise RuntimeError(f"the load gave {status}: {reply[:600]}")
    return json.loads(reply)


def form(cluster, peer, name, deadline_ms=30_000, **parameters):
    """The rows, the verdict and the seconds. With no verdict, its status says what came."""
    began = time.monotonic()
    status, reply = send(
        cluster,
        peer,
        "POST",
        "/query",
        {"form": name, "parameters": parameters, "deadline_ms": deadline_ms},
        token="auditor",
        timeout=deadline_ms / 1000 + 20,
    )
    seconds = time.monotonic() - began
    if status != 200:
        return [], {"status": f"HTTP {status} {reply[:200].decode(errors='replace').strip()}", "missing": []}, seconds
    lines = [json.loads(line) for line in reply.splitlines() if line.strip()]
    verdict = lines[-1] if "status" in lines[-1] else {"status": "no verdict", "missing": []}
    return [row for line in lines if isinstance(line.get("rows"), list) for row in line["rows"]], verdict, seconds


def told(rows, verdict, seconds):
    missing = "".join(
        f" {each['peer']}:{each['reason']} ({each.get('detail', '')[:90]})" for each in verdict["missing"][:3]
    )
    return f"{verdict['status']}{missing}, {len(rows)} rows, {seconds:.1f} s"


def token(cluster, peer, role, name=None):
    status, reply = send(cluster, peer, "POST", "/tokens", {"name": name or role + "-job", "role": role})
    if status not in (200, 201):
        raise RuntimeError(f"no token: {reply}")
    return json.loads(reply)["token"]


def pids(cluster):
    return {node: cluster.pid(node) for node in cluster.nodes}


def deaths(cluster, before):
    """Each node that has ended, with the last line of its log."""
    time.sleep(1.5)
    return {node: log_of(cluster, node).splitlines()[-1][:200] for node, pid in before.items() if not alive(pid)}


def cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        fields = stat.read().rsplit(") ", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


def conclude(expected, bug):
    print("expected:", expected)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
