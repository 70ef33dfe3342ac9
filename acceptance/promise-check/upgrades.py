"""A rolling upgrade, by the manual's steps."""

import os
import time

import next_release
from machines import run
from rig import Stuck
from scenarios import rounds


def require(is_so, what):
    if not is_so:
        raise Stuck(what)


def restart(rig, node, launcher, while_down=lambda: None):
    before = rig.metrics(node)
    require(not before.get("query_frames_malformed_total"), f"{node} got frames that it could not read")
    require(not before.get("links_incompatible"), f"{node} could not talk to another node")
    rig.counters["new_frames"] += int(before.get("new_frames_total", 0))
    rig.strike([node], "term")
    while_down()
    rig.machines.launchers[node] = launcher
    rig.restore([node])
    time.sleep(1)


def formats(rig, node):
    return {file.read_text() for file in rig.machines.data(node).glob("peers/*/FORMAT")}


def upgrade(rig, seconds):
    """Each node in turn gets the next release. One is taken back, and then loses its disk; two confirm the upgrade."""
    machines, old = rig.machines, rig.machines.launcher
    given = os.environ.get("PEERLOG_NEXT")
    new = given or next_release.build(old, machines.scratch / "next")
    for node, _ in rounds(rig, 0, rig.rng.sample(rig.nodes, len(rig.nodes))):
        old_format = formats(rig, node)
        restart(rig, node, new)
        require(formats(rig, node) == old_format, f"{node} changed its disk format unasked")
        rig.counters["upgrades"] += 1

    undone = rig.rng.choice(rig.nodes)
    restart(rig, undone, old)
    time.sleep(seconds / 9)
    restart(rig, undone, old, lambda: rig.swap_disk(undone, "empty"))
    restart(rig, undone, new)

    def confirm(node):
        run(new, "upgrade", machines.home(node), "--confirm", env=machines.environment)
        if formats(rig, node) != old_format:
            refusal = machines.command("node", machines.home(node))
            require("can't be taken back" in refusal.stderr, f"the old release opened {node}: {refusal.stderr[-300:]}")

    for node in (undone, rig.neighbour(undone, 1)):
        restart(rig, node, new, lambda node=node: confirm(node))
        require(given or formats(rig, node) != old_format, f"{node} kept its disk format")
    require(given or rig.counters["new_frames"] > 1000, "the new wire version was hardly used")
