#!/usr/bin/env python3
"""If the shell's locale is not installed, as often after ssh to a small server or in a container, the command line asks about another part.

Each non-ASCII byte of an argument becomes U+FFFD, with no warning. A recall's where-used is then complete and empty, with exit code 0,
and `not recalled(...)` is true. The launcher mends only the locales C and POSIX. The command should get the text right, or refuse it.
"""
import json
import sys
import os
import subprocess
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


def case(cluster):
    rules = standard_rules(cluster)
    cluster.put_rules("acme", rules + 'recalled("Düse-12").\n')
    cluster.write("acme", made("wing") | {"bom": [["wing", "Düse-12", "forge", 1]]})

    def ask(locale, *words):
        environment = {name: value for name, value in os.environ.items() if not name.startswith("LC_")} | {"LANG": locale}
        arguments = [cluster.launcher, "query", "--cluster", str(cluster.folder), "--at", "acme", *words]
        return subprocess.run([each.encode() for each in arguments], env=environment, capture_output=True, encoding="utf-8", timeout=60)

    wrong = []
    for words in (("--form", "where-used", "Düse-12", "forge"), ('?- not recalled("Düse-12").',)):
        right, got = ask("C.UTF-8", *words), ask("xx_XX.UTF-8", *words)
        assert right.returncode == 0, right
        if got.returncode == 0 and got.stdout != right.stdout:
            wrong.append(f"{' '.join(words)} exits with 0 and prints {got.stdout!r}, not {right.stdout!r}")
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
