"""Scenarios in which somebody attacks a node while honest clients use it: a stranger at the client port, or a member on its links.
Each attack runs in a process of its own, as `attacks.py NAME PLAN`, and prints how many messages it sent."""

import base64
import collections
import contextlib
import json
import os
import random
import socket
import ssl
import struct
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

from machines import pinned
from storage import wait_until

ATTACK_SECONDS = 12
SILENCE = 10  # seconds after an attack, for which a node that answers nothing counts as stopped
LONGEST_PINS = 16_000  # bytes. A node refuses much longer terms unread, so an attack tries both
HEADERS = b"Host: a\r\n" + b"a:b\r\n" * 3000


def attack(rig, how, promise, victim, **plan):
    """If the victim dies or falls silent, that is recorded and it is started again, so that the next attack is tried too."""
    machines, t0 = rig.machines, rig.now()
    plan |= {"port": machines.ports[victim], "victim": victim, "seed": rig.seed}
    with subprocess.Popen([*pinned(rig.crowd_cores), sys.executable, __file__, how, json.dumps(plan)], stdout=subprocess.PIPE, text=True) as process:
        while process.poll() is None and machines.alive(victim):
            time.sleep(0.02)
        stopped = machines.await_exit(victim, 2) or not wait_until(lambda: rig.status(*rig.copies(victim)[0]), SILENCE)
        if stopped:
            rig.hit([victim], "kill")
            rig.faults[victim]["t0"] = t0
        sent = process.stdout.read()
    if process.returncode:
        rig.log("failure", text=f"the attack `{how}` failed", ours=True)
    log = (machines.home(victim) / "node.log").read_text(errors="replace")
    rig.log("attack", how=how, promise=promise, node=victim, sent=int(sent or 0), stopped=[victim] * stopped, last_words=log[-150:] * stopped, t0=t0, t1=rig.now())
    if stopped:
        rig.restore([victim])


def strangers(rig, seconds):
    """Clients with no token hold unfinished requests, pipeline thousands, and abandon scrapes and false owners' proofs."""
    rig.populate()
    rig.start_load()
    for how, victim in zip(["held", "pipelined", "scrapes", "proofs"], rig.rng.sample(rig.nodes, 4)):
        time.sleep(3)
        attack(rig, how, "P55", victim, peer=rig.copies(victim)[0][0])


def hostile(rig, seconds):
    """A member uses its node's key to send mangled calls and visits, false directories, and work that never ends."""
    rig.populate()
    rig.start_load()
    time.sleep(3)
    node = rig.rng.choice(rig.nodes)
    held = rig.copies(node)
    fault = rig.log("fault", node=None, how="hostile", peers=[peer for peer, _ in held], t0=rig.now())
    rig.strike([node], "kill")
    for how, step in [("mangled", 3), ("directories", 5), ("idle_sites", 7), ("mangled_visits", 9)]:
        victim = rig.neighbour(node, step)
        attack(rig, how, "P90", victim, home=str(rig.machines.home(node)), name=node, peer=held[0][0], callee=rig.copies(victim)[0][0])
    rig.restore([node])
    fault["t1"] = fault["revived"] = rig.now()
    time.sleep(25)  # after which nothing excuses a refusal


# The attackers' side

def repeatedly(pause):
    give_up = time.monotonic() + ATTACK_SECONDS
    while time.monotonic() < give_up:
        yield
        time.sleep(pause)


def flood(plan, request, most_open, reopen, pause):
    """Sends a request on each of many connections, and reads no reply."""
    held, sent = collections.deque(), 0
    for _ in repeatedly(pause):
        with contextlib.suppress(OSError):
            if len(held) < most_open or reopen:
                held.append(socket.create_connection(("127.0.0.1", plan["port"]), 2))
                held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                held[-1].sendall(request)
                sent += 1
        if len(held) > most_open:
            held.popleft().close()
    return sent


def stranger(how, plan):
    signature = base64.urlsafe_b64encode(b"\x30\x44\x02\x20\x11" + os.urandom(31) + b"\x02\x20\x11" + os.urandom(31)).rstrip(b"=")
    proof = b"GET /v1/peers/%s/status HTTP/1.1\r\nAuthorization: Bearer plo_%d_%s\r\n%s\r\n" % (plan["peer"].encode(), time.time(), signature, HEADERS)
    return flood(plan, *{
        "held": (b"GET /healthz HTTP/1.1\r\n" + HEADERS, 2000, False, 0.002),
        "pipelined": (b"GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n" * 20 + b"GET / HTTP/1.1\r\n\r\n" * 3000, 1500, False, 0.001),
        "scrapes": (b"GET /metrics HTTP/1.1\r\n" + HEADERS + b"\r\n", 100, True, 0.001),
        "proofs": (proof, 100, True, 0.001)}[how])


def traitor(how, plan):
    sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cases" / "security"))
    import member  # which speaks the wire format, and follows its changes
    import walks

    def gone(name):
        raise OSError(f"{name} has been stopped already")

    def connect():
        with contextlib.suppress(member.NotSetUp, OSError):
            return mal.connect_once(victim)

    rng, sent = random.Random(plan["seed"]), 0
    cluster = SimpleNamespace(peers={plan["peer"]: {"primary": plan["name"]}}, node_folder=lambda name: Path(plan["home"]), pid=gone)
    mal = member.Member(cluster, plan["peer"])
    mal.on_frame, victim = lambda node, frame: None, mal.node_ids[plan["victim"]]
    if how == "directories":
        certificate = ssl.PEM_cert_to_DER_cert((mal.folder / "node.pem").read_text())
        lines = (b"authority %s x\n" % base64.b64encode(certificate[:-8] + rng.randbytes(8)) for _ in range(4_150_000 // (len(certificate) * 4 // 3 + 20)))
        text = b"".join(lines) + b"signature x\n"
        for _ in repeatedly(0.04):
            if connect():
                mal.send(victim, member.long(1000), member.SERIAL)
                mal.send(victim, text, member.DIRECTORY)
                sent += 1
    elif how in ("mangled", "mangled_visits"):
        for _ in repeatedly(0.2):
            for _ in range(20 * bool(connect())):
                if how == "mangled":
                    sound = mal.attempt().work(mal.call(plan["callee"], member.goal("source", "bff"), ("a0",)), millis=2000)
                else:
                    send_as = walks.visit if sent % 2 else walks.table_calls
                    sound = send_as(mal.attempt(), walks.shape("source", "bff", "status", "bf"), mal.peer_ids[plan["callee"]], ["a0", "a1"], 2000)
                frame = bytearray(sound)
                for _ in range(rng.randrange(3)):
                    frame[rng.randrange(len(frame))] = rng.choice([0, 0x7F, 0x80, 0xFF, rng.randrange(256)])
                mal.send(victim, bytes(frame), spoilt_from=sound)
                sent += 1
    else:
        honest = [line.split() for line in (mal.folder / "directory.txt").read_text().splitlines() if line.startswith("peer ")]
        for _ in repeatedly(0.8):
            if connect():
                words = rng.choice(honest)
                for origin, size in [((int(words[3]), int(words[1])), 2_300_000)] + [(None, LONGEST_PINS)] * 100:
                    attempt = mal.attempt(origin=origin, pins=member.padded_pins(size))
                    mal.send(victim, attempt.frame(member.PINS, member.blob(attempt.terms) + member.varint(2 ** 31 - 1) + b"\0"))
                    sent += 1
    time.sleep(0.5)
    mal.hang_up()
    member.require_understood()
    return sent


if __name__ == "__main__":
    given = json.loads(sys.argv[2])
    print((traitor if "home" in given else stranger)(sys.argv[1], given))
