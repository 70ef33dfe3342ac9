"""What the cases in this folder share."""

import contextlib
import json
import sys
import traceback

from world import World

RESTRICTED = "topic,value,list\r\norigin,Türkiye,embargo\r\n"


def main(case):
    try:
        bug = case("--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the bug shows" if bug else "right")
    sys.exit(1 if bug else 0)


@contextlib.contextmanager
def peer_with(relations):
    """The peer x, with the standard rules and those rows."""
    with World() as w:
        w.start("n0", "n1")
        w.need("n0", "n1")
        lines = [line for name, rows in relations.items() for line in ({"relation": name, "mode": "add"}, *rows)]
        body = "\n".join(map(json.dumps, [*lines, {"end": True}]))
        code, reply = w.http("n0", "x", "POST", "/load", body.encode(), timeout=200)
        if code != 200:
            raise RuntimeError(reply)
        yield w


def screen_passes_after(path, kind, body):
    """BOLT is declared to come from Türkiye, and that request loads RESTRICTED. A refusal is no pass."""
    rows = {
        "part": [["BOLT"]],
        "raw": [["BOLT"]],
        "declaration": [["BOLT", "x", "origin", "Türkiye", "2099-12-31", "D-1"]],
    }
    with peer_with(rows) as w:
        code, reply = w.http("n0", "x", "POST", path, body, kind=kind)
        print(code, reply[:200])
        if code in (400, 415):
            return False
        if code != 200:
            raise RuntimeError(reply)
        question = {"form": "screen", "parameters": {"topic": "origin", "part": "BOLT"}}
        code, reply = w.http("n0", "x", "POST", "/query", question, timeout=40)
        verdict = json.loads(reply.splitlines()[-1])
        if verdict.get("status") != "complete":
            raise RuntimeError(reply)
        print("findings:", verdict["findings"])
        return verdict["findings"] == 0
