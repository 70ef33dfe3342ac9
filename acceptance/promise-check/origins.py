"""A scenario in which the node that was asked fails in mid-query, so that most of what is judged is unfinished answers."""

import time
from typing import Any

import world
from judge import Judge, require
from rig import DEADLINE, Rig
from scenarios import around, between, rounds

Event = dict[str, Any]

KINDS = ["difference"] * 4 + ["uncertified", "clean", "count", "audit", "upstream"]
VOLLEY = 4  # A node holds back the rows of many more, and then refuses them.


def ask_volley(rig: Rig, node: str, gap: float) -> None:
    """Spreads the queries out, so that the fault which follows finds them at every stage."""
    for _ in range(VOLLEY):
        peer, copy = rig.rng.choice(rig.copies(node, world.PEERS))
        spec = {"kind": rig.rng.choice(KINDS), "peer": peer, "part": "a0"}
        if spec["kind"] == "difference":
            part, other = rig.rng.choice([("a0", "a2"), ("a2", "a0"), ("a0", "loop0")])
            spec |= {"part": part, "other_peer": rig.rng.choice([peer, *world.PEERS[:2]]), "other_part": other}
        rig.spawn(rig.ask, spec, copy=copy, phase="volley")
        time.sleep(rig.rng.uniform(0, gap))


def origins(rig: Rig, seconds: float) -> None:
    """A node is paused, cut off or killed amid its own negating queries, also beside a peer that has no copy left."""
    late = DEADLINE + 1.5
    plan = [("pause", late, True), ("pause", late, False), ("isolate", DEADLINE, True), ("pause", late, True)]
    plan += [("pause", 1.5, True), ("pause", late, False), ("kill", 0, True), ("pause", late, True)]
    for (how, hold, has_outage), node in rounds(rig, seconds, plan):
        # Queries that wait for these have sent some rows, and have negations that can't be decided.
        absent = around(rig, node, [2, 3] if has_outage else [])
        rig.hit(absent, "pause")
        ask_volley(rig, node, 0.3 if has_outage else 0.02)
        time.sleep(0.8 * has_outage)
        if how == "isolate":
            with rig.cut(how, between([node], rig.nodes), flurry=False):
                time.sleep(hold)
        else:
            rig.hit([node], how)
            absent.append(node)
            time.sleep(hold)
        rig.restore(absent)
        time.sleep(1)


class OriginsJudge(Judge):
    def check_rows(self, event: Event, rows: list[Any], verdict: Event | None, *bounds: Any) -> None:
        """Rows are true only at some versions, so an incomplete verdict must give those that its rows rest on."""
        super().check_rows(event, rows, verdict, *bounds)
        if not verdict or verdict["status"] == "complete" or "csv" in event:
            return
        spec, kind = event["spec"], event["spec"]["kind"]
        paused = any(fault["how"] == "pause" for fault in self.troubles(event["node"], event["t0"], event["t1"]))
        self.counts.update(
            incomplete_after_pause=paused,
            rows_after_pause=paused and bool(rows),
            negated_rows_after_pause=paused and bool(rows) and kind in world.NEGATING,
        )
        if rows and kind in ("audit", "uncertified", "clean", "difference"):
            read = {spec["peer"]} | ({spec["other_peer"]} if kind == "difference" else {row[1] for row in rows})
            unnamed = sorted(read - verdict["versions"].keys())
            require(not unnamed, "P13 unversioned", f"{spec} has {len(rows)} rows, and no version of {unnamed[:3]}")
