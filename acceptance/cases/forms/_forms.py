"""What the cases about forms share."""

import json
import subprocess
import sys
import traceback

from cluster import default_launcher

CONTROL = "--control" in sys.argv
TODAY = "2027-01-15"


def standard_rules():
    return subprocess.run([default_launcher(), "rules", "standard"], capture_output=True, text=True, check=True).stdout


def member(cluster, peer, rules, bills=(), raw=(), uncertified=(), **more):
    """Installs the rules, and lists and certifies each assembly and raw part."""
    cluster.put_rules(peer, rules)
    parts = sorted({line[0] for line in bills} | set(raw))
    cluster.write(
        peer,
        {
            "part": [[part] for part in parts],
            "raw": [[part] for part in raw],
            "bom": [[*line, 1] for line in bills],
            "certificate": [[part, "AS9100", "2099-12-31", "2020-01-01"] for part in parts if part not in uncertified],
            **more,
        },
    )


def form(cluster, peer, name, seconds=20, options=None, **parameters):
    """The form's rows, by their columns' names, and its verdict."""
    request = {
        "form": name,
        "parameters": parameters,
        "today": TODAY,
        "deadline_ms": int(seconds * 1000),
        **(options or {}),
    }
    with cluster.request(
        peer, "POST", "/query", json.dumps(request).encode(), token="auditor", timeout=seconds + 30
    ) as response:
        lines = [json.loads(line) for line in response if line.strip()]
    return [dict(zip(lines[0]["columns"], row, strict=False)) for line in lines for row in line.get("rows", [])], lines[
        -1
    ]


def run(case):
    """`case` returns what was wrong. An exception means that it could not be set up."""
    try:
        wrong = case()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for each in wrong:
        print("WRONG:", each)
    sys.exit(1 if wrong else 0)
