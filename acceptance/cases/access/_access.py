"""What the cases about access share."""

import base64
import hashlib
import http.client
import json
import os
import sys
from contextlib import closing
from urllib.parse import urlsplit

from cluster import running
from common import peerlog

CONTROL = "--control" in sys.argv


def small(peers, nodes=2):
    return running(peers, nodes, "-Xmx512m -XX:TieredStopAtLevel=1")


def url_of(cluster, peer, copy="primary"):
    return cluster.nodes[cluster.peers[peer][copy]]["url"]


def send(cluster, peer, method, path, body=None, token="owner", copy="primary", headers=None, timeout=60):
    """The status, and the reply as JSON if it is that. `token` is "owner", "auditor" or a secret."""
    sent = {"Authorization": "Bearer " + cluster.peers[peer].get(f"{token}_token", token), "Accept": "application/json"}
    with closing(
        http.client.HTTPConnection(urlsplit(url_of(cluster, peer, copy)).netloc, timeout=timeout)
    ) as connection:
        connection.request(
            method,
            f"/v1/peers/{peer}{path}",
            json.dumps(body) if isinstance(body, dict) else body,
            sent | (headers or {}),
        )
        reply = connection.getresponse()
        text = reply.read().decode(errors="replace")
    try:
        return reply.status, json.loads(text)
    except ValueError:
        return reply.status, text


def must(cluster, peer, method, path, body=None, **options):
    status, reply = send(cluster, peer, method, path, body, **options)
    if status != 200:
        raise RuntimeError(f"{method} {path} gave {status}: {reply}")
    return reply


def new_token(cluster, peer, name, role, **more):
    return must(cluster, peer, "POST", "/tokens", {"name": name, "role": role} | more)


def read_only(token):
    return "plr_" + base64.urlsafe_b64encode(hashlib.sha256(token.encode()).digest()).decode().rstrip("=")


def standard_rules():
    return peerlog("rules", "standard").stdout


def disclosures(cluster, peer):
    """The entries of both copies."""
    return [
        entry
        for copy in ("primary", "replica")
        for entry in must(cluster, peer, "GET", "/disclosures?limit=10000", copy=copy)["disclosures"]
    ]


def variables(cluster, peer, token="auditor"):
    """The environment for a command."""
    return os.environ | {
        "PEERLOG_URL": url_of(cluster, peer),
        "PEERLOG_PEER": peer,
        "PEERLOG_JAVA_OPTS": "-XX:TieredStopAtLevel=1",
        "PEERLOG_TOKEN": cluster.peers[peer].get(f"{token}_token", token),
    }


def conclude(expected, got, is_right):
    print("expected:", expected)
    print("got:     ", got)
    print("ok" if is_right else "BUG")
    sys.exit(0 if is_right else 1)
