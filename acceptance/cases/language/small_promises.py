#!/usr/bin/env python3
"""Three small promises of the language and the forms.

1. interface.md section 5: the texts of one fact have at most 32 KiB, and more is "400 or 413 in ... a program". It is installed.
2. docs/language.md allows 256 atoms in a rule. One with 200 calls is installed, but over two facts it always ends with `limit`.
3. docs/console.md: in a form, "nothing typed can change the query's shape". U+2028 before `?-` cuts the form's text in two.
"""
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402


def form(cluster, peer, name, today="2027-01-04", deadline_ms=10_000, **parameters):
    """A form's rows, as dictionaries, and its verdict."""
    request = {"form": name, "parameters": parameters, "today": today, "deadline_ms": deadline_ms}
    with cluster.request(peer, "POST", "/query", json.dumps(request).encode(), token="auditor") as response:
        lines = [json.loads(line) for line in response if line.strip()]
    return [dict(zip(lines[0]["columns"], row)) for line in lines for row in line.get("rows", [])], lines[-1]


def standard_rules(cluster):
    rules = cluster.command("rules", "standard").stdout
    for peer in cluster.peers:
        cluster.put_rules(peer, rules)
    return rules


def made(part, expires="2030-01-01"):
    return {"part": [[part]], "certificate": [[part, "AS9100", expires]]}


def refused(action):
    try:
        action()
    except Refused as refusal:
        assert refusal.status in (400, 413), refusal
        return refusal
    return None


def case(cluster):
    standard_rules(cluster)
    wrong = []
    if refusal := refused(lambda: form(cluster, "acme", "upstream", part="x\u2028?- y")):
        wrong.append(f"the part's name broke the form: {refusal.error['message']}")
    if not refused(lambda: cluster.put_rules("forge", "f(%s)." % ", ".join(['"' + "x" * 8192 + '"'] * 5))):
        wrong.append("a fact of 40 KiB was installed")
    chain = ", ".join(f"next@forge(X{i}, X{i + 1})" for i in range(200))
    if not refused(lambda: cluster.put_rules("forge", f".export next, far.\nnext(1, 2). next(2, 1).\nfar(X0, X200) :- {chain}.")):
        if (answer := cluster.query("acme", "?- far@forge(A, B).")).status != "complete":
            wrong.append(f"a rule of 200 atoms gives {answer.missing}")
    return wrong


if __name__ == "__main__":
    try:
        with running(["acme", "forge"], 2) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
