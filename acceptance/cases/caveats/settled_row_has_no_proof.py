#!/usr/bin/env python3
"""B2067: a finding two suppliers deep has no proof while another supplier is down. In the control all are up."""

import json

from _caveats import FAR, Site, main, need


def case(trigger: bool) -> str | None:
    with Site(peers=("acme", "forge", "paint", "smelt"), nodes=4) as w:
        w.up()
        w.standard(*w.peers)
        w.add("smelt", part=[["ORE"]], raw=[["ORE"]])
        w.add("paint", part=[["RED"]], raw=[["RED"]], certificate=[["RED", "AS9100", FAR]])
        w.add("forge", part=[["PIN"]], bom=[["PIN", "ORE", "smelt", 1]], certificate=[["PIN", "AS9100", FAR]])
        bill = [["DOOR", "PIN", "forge", 1], ["DOOR", "RED", "paint", 1]]
        w.add("acme", part=[["DOOR"]], bom=bill, certificate=[["DOOR", "AS9100", FAR]])
        request = {"form": "upstream", "parameters": {"part": "DOOR"}}
        lines = w.call("acme", "POST", "/query", request | {"deadline_ms": 30_000}, timeout=40)[1].splitlines()
        rows = [row for line in lines for row in json.loads(line).get("rows", []) if row[0] == "ORE"]
        need(len(rows) == 1, f"the audit has no one row for ORE: {lines}")

        down = {w.peers["paint"]["primary"], w.peers["paint"]["replica"]}
        others = [{where["primary"], where["replica"]} for peer, where in w.peers.items() if peer != "paint"]
        need(down not in others and w.peers["acme"]["primary"] not in down, "paint shares its nodes")
        if trigger:
            w.stop_all(*down)
        code, reply = w.call("acme", "POST", "/why", request | {"row": rows[0], "deadline_ms": 16_000}, timeout=40)
        print("expected a proof with steps of forge and smelt; got", code, str(reply)[:300])
        if code != 200 or not all(f'"peer": "{peer}"' in json.dumps(reply) for peer in ("forge", "smelt")):
            return "a settled row has no proof"
        return None


main(case)
