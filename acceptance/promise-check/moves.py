"""Scenarios that change the directory, by the steps of docs/membership.md: moving one copy, and replacing a machine."""

import contextlib
import re
import shutil
import signal
import threading
import time

import world
from rig import COPIES, GIVE_UP, Stuck
from scenarios import between
from storage import wait_until


def other(copy):
    return COPIES[copy == "primary"]


def flag_for_off(rig):
    """The option by which an owner signs that the former machine is off, if the build has one."""
    return re.findall(r"--[\w-]*\boff\b[\w-]*", rig.must("owner", "place", "--help"))[:1]


def sign(rig, peer, primary, replica, *flags):
    owner = rig.machines.folder / "owners" / peer
    rig.must("owner", "place", owner, peer, "--primary", rig.machines.home(primary), "--replica", rig.machines.home(replica), *flags)
    return owner / "placement.txt"


def issued(rig, node):
    authority = rig.machines.folder / "authority"
    return authority / "directory.txt", authority / "issued" / f"{node}.pem"


def allow(rig, guests):
    """Before the start: has each of these nodes' certificates name some more peers."""
    def request(node):
        rig.must("member", "request", rig.machines.home(node), "--peers", ",".join(sorted({peer for peer, _ in rig.copies(node)} | guests[node])))

    rig.each(request, guests)
    rig.must("authority", "admit", "--shared-host", rig.machines.folder / "authority", *(rig.machines.home(node) / "request.pem" for node in guests))
    rig.each(lambda node: rig.must("member", "install", rig.machines.home(node), *issued(rig, node)), guests)


@contextlib.contextmanager
def watching(rig, peers):
    """While the block runs, the peers write without a pause, and clients that have the former address go on using it."""
    def watch(peer):
        while not done.wait(0.04 * len(peers)):
            spec, former = {"kind": "ledger", "peer": peer}, rig.peers[peer]["former"]
            rig.spawn(rig.ask, spec, copy="former")
            rig.spawn(rig.status, peer, "former")
            if neighbours := [copy for copy in rig.copies(former) if copy[0] not in peers]:
                rig.spawn(rig.ask, spec, *rig.rng.choice(neighbours))  # whose node may read its own former copy
            if secrets := [secret for owner, secret in rig.revoked if owner == peer]:
                rig.spawn(rig.use_token, peer, secrets[-1], "revoked", "former")

    done = threading.Event()
    for peer in peers:
        rig.rush[peer].set()
        rig.spawn(watch, peer)
    try:
        yield
    finally:
        done.set()
        for peer in peers:
            rig.rush[peer].clear()


def begin_move(rig, peer, copy, node):
    place = rig.peers[peer]
    copies = [node if each == copy else place[each] for each in COPIES]
    fault = rig.log("fault", node=None, how="move", peers=[peer], copies=copies, survivor=place[other(copy)], t0=rig.now())
    place[copy] = node
    return fault


def is_paired(rig, peer):
    statuses = [rig.status(peer, copy) for copy in COPIES]
    return all(status.get("state") == "serving" and status.get("paired", True) for status in statuses)


def end_move(rig, fault):
    peer, = fault["peers"]
    fault["revived"] = rig.now()
    if not wait_until(lambda: is_paired(rig, peer), GIVE_UP):
        raise Stuck(f"{peer} is not serving and paired on {fault['copies']} after {GIVE_UP} s: "
                    + " ".join(rig.exchange(peer, "GET", "/status", copy=copy)["body"] for copy in COPIES))
    fault["t1"] = rig.now()


def make_token(rig, peer):
    made = wait_until(lambda: re.search(r'"id":\s*"([^"]+)"', body := rig.exchange(
        peer, "POST", "/tokens", b'{"name": "visitor", "role": "auditor"}')["body"]) and body, GIVE_UP)
    if not made:
        raise Stuck(f"{peer} makes no token")
    return {name: re.search(rf'"{name}":\s*"([^"]+)"', made)[1] for name in ("id", "token")}


def revoke(rig, peer, token):
    if rig.exchange(peer, "DELETE", f"/tokens/{token['id']}", timeout=5)["http"] == 200:
        rig.revoked.append((peer, token["token"]))


def move_copy(rig, peer, copy, node, cut_off):
    """The former node is up. If it is cut off, its owner cannot say that it is off, and the writes may wait until the cut ends."""
    place, machines = rig.peers[peer], rig.machines
    place["former"], kept, dropped = place[copy], make_token(rig, peer), make_token(rig, peer)
    revoke(rig, peer, dropped)
    placement = sign(rig, peer, *(node if each == copy else place[each] for each in COPIES))
    rig.must("authority", "place", machines.folder / "authority", placement)
    with watching(rig, [peer]):
        with rig.cut("isolate", between([place["former"]], rig.nodes)) if cut_off else contextlib.nullcontext():
            fault = begin_move(rig, peer, copy, node)
            rig.must("member", "install", machines.home(node), issued(rig, node)[0])
            time.sleep(8 * cut_off)
        end_move(rig, fault)
        time.sleep(1.5)
    for each in COPIES:
        rig.use_token(peer, kept["token"], "live", each)
        rig.use_token(peer, dropped["token"], "revoked", each)


def move(rig, seconds):
    """Replicas and primaries move to other nodes, also while the former node is cut off. Moving both at once must be refused."""
    plan = [(copy, cut_off) for cut_off in (False, False, False, True) for copy in COPIES[::-1]]
    *peers, both = rig.rng.sample(world.PEERS, len(plan) + 1)
    targets = {peer: [rig.neighbour(rig.peers[peer]["primary"], step) for step in (3, 5)] for peer in [*peers, both]}
    guests = {}
    for peer, node in [(peer, targets[peer][0]) for peer in targets] + [(both, targets[both][1])]:
        guests.setdefault(node, set()).add(peer)
    allow(rig, guests)
    rig.populate()
    rig.start_load()
    for peer, (copy, cut_off) in zip(peers, plan):
        time.sleep(1)
        move_copy(rig, peer, copy, targets[peer][0], cut_off)

    # The directory that this may make is never installed.
    first = shutil.copy(sign(rig, both, targets[both][0], rig.peers[both]["replica"]), rig.machines.scratch / "first-placement.txt")
    # `owner place` sees that the first target is empty. The owner overrules it, so that it is the authority that must refuse.
    second = sign(rig, both, *targets[both], *re.findall("--survivor-is-complete", rig.must("owner", "place", "--help"))[:1])
    renewal = rig.machines.home(targets[both][0]) / "request.pem"
    t0, done = rig.now(), rig.machines.command("authority", "admit", "--shared-host", rig.machines.folder / "authority", renewal, first, second)
    rig.log("command", name="two placements that take both copies off their disks", promise="P47 both_moved", expect=[1, 2], expect_in_fault=[],
            code=done.returncode, out=done.stdout, err=done.stderr, t0=t0, t1=rig.now())


def replace_machine(rig, node, running):
    """A new machine takes the node's name. The former one is off, or goes on running under the name `former` until the owners give up."""
    machines, held = rig.machines, rig.copies(node)
    home, former, authority = machines.home(node), f"former-{node}", machines.folder / "authority"
    fresh = machines.home(f"new-{node}")
    port = machines.ports[node] + 1000 * running
    off = flag_for_off(rig)
    peers = [peer for peer, _ in held if peer in world.PEERS]
    kept, dropped = ({peer: make_token(rig, peer) for peer in peers} for _ in range(2))

    def placements(*flags):
        return rig.each(lambda each: sign(rig, each[0], *(fresh.name if copy == each[1] else rig.peers[each[0]][copy] for copy in COPIES), *flags), held)

    rig.must("member", "request", fresh, "--name", node, "--host", "127.0.0.1", "--port", port, "--peers", ",".join(peer for peer, _ in held))
    if not running:
        rig.strike([node], "kill")
    rig.must("authority", "admit", "--replace", "--shared-host", authority, fresh / "request.pem", *placements(*off * (not running)))
    rig.must("member", "install", fresh, authority / "ca.pem", *issued(rig, node))
    with open(fresh / "node.conf", "a") as file:
        file.writelines(f"\n{name} = {value}\n" for name, value in rig.events[0]["settings"].items())

    faults = [begin_move(rig, peer, copy, node) for peer, copy in held]
    if running:
        rig.begin(node, "replace")
        machines.processes[former] = machines.processes[node]
    machines.ports[former], machines.ports[node] = machines.ports[node], port
    for peer, _ in held:
        rig.peers[peer]["former"] = former
    machines.homes[node] = fresh
    rig.revive([node])
    with watching(rig, peers[:4]) if running else contextlib.nullcontext():
        wait_until(lambda: rig.status(*held[0]), GIVE_UP)  # until the new node listens
        if running and not wait_until(lambda: all(is_paired(rig, peer) for peer, _ in held), 15) and off:
            machines.signal(former, signal.SIGKILL)
            machines.await_exit(former)
            for placement in placements(*off):
                rig.must("authority", "place", authority, placement)
            rig.must("member", "install", fresh, issued(rig, node)[0])
            rig.faults[node]["revived"] = rig.now()
        for fault in faults:
            end_move(rig, fault)
        rig.await_serving([node])
        for peer in peers:
            revoke(rig, peer, dropped[peer])
        time.sleep(5)
    if running:
        machines.signal(former, signal.SIGKILL)
    for peer in peers:
        for copy in COPIES:
            rig.use_token(peer, kept[peer]["token"], "live", copy)
    shutil.rmtree(home / "data", ignore_errors=True)


def replace(rig, seconds):
    """A machine that is off is replaced by one with a new key, and then one that has been left running."""
    rig.populate()
    rig.start_load()
    node = rig.rng.choice(rig.nodes)
    for step, running in enumerate((False, True)):
        time.sleep(3)
        replace_machine(rig, rig.neighbour(node, step), running)
