#!/usr/bin/env python3
"""A member whose replica is on a node keeps another peer's owner from revoking a token there, with frames of 13 bytes.

Should: a revoked token's requests end within a second (P81), and a member's frames harm only their sender (P90).
Does: one thread, with one queue, handles the tokens of all of a node's peers. Each small question sorts the member's 20,000 tokens.
"""

import base64
import json
import re
import threading

from partner import *
from former_primary_key_mints_owner_token import sign

TOKENS, QUESTIONS = 20_000, int(os.environ.get("QUESTIONS", 20_000))


def signed(node_folder, tokens):
    blocks = {name: base64.b64decode(text) for name, text in re.findall(r"BEGIN (\w+) KEY-----([^-]*)", (node_folder / "node.key").read_text())}
    scalar = int.from_bytes(blocks["PRIVATE"].split(b"\x02\x01\x01\x04\x20", 1)[1][:32])
    return tokens + blob(blocks["PUBLIC"]) + blob(sign(scalar, blob("peerlog-tokens") + blob("mal") + tokens))


def revoke(cluster, name, secret, seconds):
    """For how long the token works after its revocation was sent."""
    began = time.monotonic()

    def send():
        try:
            with cluster.request("acme", "DELETE", f"/tokens/{name}", timeout=seconds) as reply:
                print(f"DELETE: {reply.status} after {time.monotonic() - began:.1f} s")
        except (OSError, Refused) as failure:
            print(f"DELETE: {failure!r} after {time.monotonic() - began:.1f} s")

    threading.Thread(target=send, daemon=True).start()
    while outcome(cluster, "acme", "d(1). ?- d(X).", token=secret) != "HTTP 401" and time.monotonic() - began < seconds:
        time.sleep(0.1)
    took = time.monotonic() - began
    print(f"{name} worked for {took:.1f} s; now:", outcome(cluster, "acme", "d(1). ?- d(X).", token=secret))
    return took


def case():
    with running(["acme", "other", "mal"], 3, java_options="-Xmx512m") as cluster:  # mal's replica shares n0 with acme's primary
        made = [cluster.call("acme", "POST", "/tokens", json.dumps({"name": name}).encode()) for name in ("first", "second")]
        mal = Member(cluster, "mal")
        mal.on_frame = lambda node, frame: None
        mal.connect(0, "ACCESS")
        tokens = b"".join(blob(os.urandom(32).hex()) + blob("x") + b"\0\0" + long(2**62) for _ in range(TOKENS))
        mal.send(0, b"\3" + blob("mal") + b"\3" + long(1) + signed(mal.folder, varint(TOKENS) + tokens))
        time.sleep(4)
        require(revoke(cluster, made[0].get("id", "first"), made[0]["token"], 10) < 1, "a revocation is slow with no flood")
        for number in range(QUESTIONS):
            mal.send(0, b"R" + blob("mal") + long(number))
        time.sleep(2)
        mal.hang_up()
        if (took := revoke(cluster, made[1].get("id", "second"), made[1]["token"], int(os.environ.get("WAIT", 30)))) > 5:
            return f"after {QUESTIONS} small frames from another member, acme's token worked for {took:.0f} s after its revocation was sent"


main(case)
