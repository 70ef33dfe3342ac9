"""B1951: at a node of 0.2.0, `expiring` and `quantities` miss the line that an upgraded supplier's bill has for a later day.

Y's PUMP gains SEAL on 2099-01-10, and x's JET has PUMP. In the control, x's nodes are upgraded too.
With --both, y's nodes are of 0.2.0 as well.
"""

import json
import sys

from _operations import Site, main
from releases import RELEASE_0_2_0, launcher_of
from world import NEW

MAPPING = "bom { columns { valid_from = from } }\n"


def ask(w: Site, form: str, today: str, **parameters: object) -> list[list[object]]:
    request = {"form": form, "parameters": {"part": "JET"} | parameters, "today": today}
    _, reply = w.http(w.peers["x"]["primary"], "x", "POST", "/query", request, timeout=40)
    lines = [json.loads(line) for line in reply.splitlines() if line.strip()]
    if lines[-1].get("status") != "complete":
        raise RuntimeError(reply)
    rows = [row for line in lines[:-1] for row in line.get("rows", [])]
    print(form, today, rows)
    return rows


def case(trigger: bool) -> str | None:
    old = launcher_of(RELEASE_0_2_0)
    releases = {"x": old if trigger else NEW, "y": old if "--both" in sys.argv else NEW}
    with Site(peers=("x", "unused", "y"), nodes=4, launcher=old) as w:
        for peer, w.launcher in releases.items():
            w.start(w.peers[peer]["primary"], w.peers[peer]["replica"])
        for peer, w.launcher in releases.items():
            w.need(w.peers[peer]["primary"], w.peers[peer]["replica"], peer=peer)
            w.rules(w.peers[peer]["primary"], w.cli("rules", "standard").stdout, peer=peer)
        valid = ["AS9100", "2100-01-01"]
        w.add("y", part=[["PUMP"], ["CASE"], ["SEAL"]], raw=[["CASE"], ["SEAL"]])
        w.add("y", certificate=[["PUMP", *valid], ["CASE", *valid]])
        bills = w.file("bom.csv", "assembly,part,supplier,quantity,from\nPUMP,CASE,y,1,\nPUMP,SEAL,y,1,2099-01-10\n")
        w.at("sync", "--map", w.file("erp.map", MAPPING), bills, peer="y")
        w.add(part=[["JET"]], bom=[["JET", "PUMP", "y", 1]], certificate=[["JET", *valid]])
        ask(w, "upstream", "2099-01-11")
        is_warned = {
            "expiring": bool(ask(w, "expiring", "2099-01-01", days=30)),
            "quantities": "no total" in str(ask(w, "quantities", "2099-01-11")),
        }
        return ", ".join(f"{form} looks clean" for form, warns in is_warned.items() if not warns) or None


main(case)
