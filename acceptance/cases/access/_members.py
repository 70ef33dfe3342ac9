"""A small consortium with the standard rules, and its queries over HTTP."""

import contextlib
import http.client
import json
import subprocess
import sys
import time
from urllib.parse import urlsplit

from cluster import Refused, default_launcher, running

CONTROL = "--control" in sys.argv
FOREVER = "2099-12-31"
PAST = "2020-01-01"


def standard_rules():
    return subprocess.check_output([default_launcher(), "rules", "standard"], text=True)


def edited(rules, old, new):
    if old not in rules:
        raise RuntimeError(f"the standard rules no longer have {old!r}")
    return rules.replace(old, new)


def each(*names):
    return [[name] for name in names]


def certificates(*parts):
    return [[part, "AS9100", FOREVER] for part in parts]


@contextlib.contextmanager
def members(*names, nodes=2):
    with running(list(names), nodes, "-Xmx768m") as cluster:
        rules = standard_rules()
        for name in names:
            cluster.put_rules(name, rules)
        yield cluster


def chain(cluster):
    """acme's WING has forge's STRUT, which has mill's BAR, which has mill's ORE."""
    cluster.write(
        "mill",
        {
            "part": each("BAR", "ORE"),
            "raw": each("ORE"),
            "bom": [["BAR", "ORE", "mill", 1]],
            "certificate": certificates("BAR", "ORE"),
        },
    )
    cluster.write(
        "forge", {"part": each("STRUT"), "bom": [["STRUT", "BAR", "mill", 1]], "certificate": certificates("STRUT")}
    )
    cluster.write(
        "acme", {"part": each("WING"), "bom": [["WING", "STRUT", "forge", 1]], "certificate": certificates("WING")}
    )


def ask(cluster, peer, request, copy="primary", token="auditor"):
    """The verdict, with the answer's `rows`. `request` may be a query's text."""
    body = json.dumps({"query": request} if isinstance(request, str) else request).encode()
    for _ in range(100):
        try:
            with cluster.request(peer, "POST", "/query", body, copy=copy, token=token, timeout=240) as response:
                lines = [json.loads(line) for line in response if line.strip()]
            return lines[-1] | {"rows": [row for line in lines for row in line.get("rows", [])]}
        except Refused as refusal:
            if refusal.status != 429:
                raise
            time.sleep(0.5)
    raise RuntimeError("the node stays busy")


@contextlib.contextmanager
def one_connection(cluster, peer):
    """Gives a function that asks a query with the auditor's token, for many small ones in a row."""
    connection = http.client.HTTPConnection(
        urlsplit(cluster.nodes[cluster.peers[peer]["primary"]]["url"]).netloc, timeout=60
    )
    headers = {"Authorization": "Bearer " + cluster.peers[peer]["auditor_token"], "Accept": "application/json"}

    def query(text):
        while True:
            connection.request("POST", f"/v1/peers/{peer}/query", json.dumps({"query": text}), headers)
            response = connection.getresponse()
            body = response.read()
            if response.status == 200:
                return json.loads(body)
            if response.status != 429:
                raise RuntimeError(body)
            time.sleep(0.2)

    with contextlib.closing(connection):
        yield query


def named_as_guessing(cluster, peer):
    return sorted(
        {
            problem["message"].split()[0]
            for copy in ("primary", "replica")
            for problem in cluster.call(peer, "GET", "/health", copy=copy)["problems"]
            if problem["code"] == "numbers_guessed"
        }
    )


def form(cluster, peer, name, **parameters):
    return ask(cluster, peer, {"form": name, "parameters": parameters})


def reply(cluster, peer, method, path, body=None, content_type="application/json", **options):
    """The status and the text of a reply, whatever they are."""
    if isinstance(body, dict):
        body = json.dumps(body)
    try:
        with cluster.request(peer, method, path, body and body.encode(), content_type, **options) as response:
            return 200, response.read().decode()
    except Refused as refusal:
        return refusal.status, refusal.body


def new_token(cluster, peer, name, role):
    return cluster.call(peer, "POST", "/tokens", json.dumps({"name": name, "role": role}).encode())["token"]


def conclude(case):
    """Runs a case that returns what it found wrong."""
    try:
        wrong = case()
    except Exception as error:
        print(f"could not be set up: {error!r}")
        sys.exit(2)
    for line in wrong:
        print("WRONG:", line)
    print("the bug shows" if wrong else "all is right")
    sys.exit(1 if wrong else 0)
