"""A small consortium with the standard rules, and its forms over HTTP."""

import contextlib
import json
import subprocess
import sys
import time

from cluster import Refused, default_launcher, running

CONTROL = "--control" in sys.argv
TODAY = "2027-03-01"
FOREVER = "2030-01-01"


def standard_rules():
    return subprocess.check_output([default_launcher(), "rules", "standard"], text=True)


def certificates(*parts):
    return [[part, "AS9100", FOREVER] for part in parts]


def each(*names):
    return [[name] for name in names]


@contextlib.contextmanager
def members(*names, nodes=2, java_options="-Xmx512m"):
    with running(list(names), nodes, java_options) as cluster:
        rules = standard_rules()
        for name in names:
            cluster.put_rules(name, rules)
        yield cluster


def ask(cluster, peer, request, copy="primary", token="auditor"):
    """The verdict, with its rows as dictionaries under `rows`, and as they came under `cells`."""
    body = json.dumps({"today": TODAY} | request).encode()
    for _ in range(100):
        try:
            with cluster.request(peer, "POST", "/query", body, copy=copy, token=token, timeout=240) as response:
                lines = [json.loads(line) for line in response if line.strip()]
            break
        except Refused as refusal:
            if refusal.status != 429:
                raise
            time.sleep(0.5)
    else:
        raise RuntimeError("the node stays busy")
    columns = next(line["columns"] for line in lines if "columns" in line)
    cells = [row for line in lines for row in line.get("rows", [])]
    return lines[-1] | {"cells": cells, "rows": [dict(zip(columns, row, strict=False)) for row in cells]}


def form(cluster, peer, name, **parameters):
    return ask(cluster, peer, {"form": name, "parameters": parameters})


def why(cluster, peer, request, row):
    """The HTTP status, and the reply."""
    try:
        return 200, cluster.call(
            peer, "POST", "/why", json.dumps({"today": TODAY, "row": row} | request).encode(), token="auditor"
        )
    except Refused as refusal:
        return refusal.status, refusal.error["message"]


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
