#!/usr/bin/env python3
"""A member gives its replica 40,000 revoked tokens whose hashes have one Java hash code. After that node's next restart, each list that the member
sends holds the thread for tokens for many seconds, and another peer's revocation waits. The control sends random hashes."""

import base64
import itertools
import json
import re
import threading

from partner import *
from common import eventually, outcome, stop
from former_primary_key_mints_owner_token import sign

TOKENS = 40_000


def signed(node_folder, tokens):
    blocks = {name: base64.b64decode(text) for name, text in re.findall(r"BEGIN (\w+) KEY-----([^-]*)", (node_folder / "node.key").read_text())}
    scalar = int.from_bytes(blocks["PRIVATE"].split(b"\x02\x01\x01\x04\x20", 1)[1][:32])
    return tokens + blob(blocks["PUBLIC"]) + blob(sign(scalar, blob("peerlog-tokens") + blob("mal") + tokens))


def colliding():
    def code(text):
        value = 0
        for letter in text.encode(): value = (value * 31 + letter) % 2**32
        return value
    tails = {code(text): text for text in (os.urandom(4).hex() for _ in range(400_000))}
    blocks = set()
    while len(blocks) < 15:
        head = os.urandom(4).hex()
        if tail := tails.get(-code(head) * 31**8 % 2**32): blocks.add(head + tail)
    return ["".join(four) for four in itertools.islice(itertools.product(blocks, repeat=4), TOKENS)]


def revoke(cluster, made):
    began = time.monotonic()
    def send():
        try:
            with cluster.request("acme", "DELETE", f"/tokens/{made['id']}", timeout=60) as reply: print(f"  DELETE: {reply.status} after {time.monotonic() - began:.1f} s")
        except (OSError, Refused) as failure: print(f"  DELETE: {failure!r} after {time.monotonic() - began:.1f} s")
    sender = threading.Thread(target=send, daemon=True); sender.start()
    while outcome(cluster, "acme", "d(1). ?- d(X).", token=made["token"]) != "HTTP 401" and time.monotonic() - began < 60: time.sleep(0.1)
    took = time.monotonic() - began
    sender.join()
    return took


def attempt(hashes):
    with running(["acme", "other", "mal"], 3, java_options="-Xmx512m") as cluster:  # mal's replica shares n0 with acme's primary
        made = [cluster.call("acme", "POST", "/tokens", json.dumps({"name": f"t{i}"}).encode()) for i in range(3)]
        mal = Member(cluster, "mal")
        mal.on_frame = lambda node, frame: None
        mal.connect(0, "ACCESS")
        tokens = b"".join(blob(one) + blob("x") + b"\0\1" + long(2**62) for one in hashes)
        frame = b"\3" + blob("mal") + b"\3" + long(1) + signed(mal.folder, varint(TOKENS) + tokens)
        mal.send(0, frame); time.sleep(5); mal.hang_up()
        began = time.monotonic()
        stop(cluster, "n0"); cluster.start_node("n0")
        require(eventually(lambda: outcome(cluster, "acme", "d(1). ?- d(X).") == "complete", 120), "n0 did not come back")
        print(f"  the restart took {time.monotonic() - began:.1f} s")
        mal.is_gone = False
        mal.connect(0, "ACCESS")
        waits = []
        for one in made:
            mal.send(0, frame); time.sleep(0.7)
            waits.append(round(revoke(cluster, one), 1))
        print("  seconds for which acme's tokens worked after their revocation was sent:", waits)
        return max(waits)


def case():
    require(attempt([os.urandom(32).hex() for _ in range(TOKENS)]) < 1.5, "a revocation is slow with random hashes")
    if (took := attempt(colliding())) > 2:
        return f"after one frame from another member, acme's token worked for {took} s after its revocation was sent"


main(case)
