"""B1155: a node that names a peer while that is out of the consortium can sign as it once it has rejoined.

In the control, n3's renewal names only its own peer. No node runs.
"""

import base64
import json
import re
import subprocess

from _access import CONTROL, conclude
from _records import record_of
from world import World


def encoded(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def es256(key, text):
    der = subprocess.run(
        ["openssl", "dgst", "-sha256", "-sign", key], input=text.encode(), capture_output=True, check=True
    ).stdout
    return b"".join(
        int.from_bytes(half, "big").to_bytes(32, "big") for half in (der[4 : 4 + der[3]], der[6 + der[3] :])
    )


with World(peers=("acme", "other", "rival"), nodes=4) as world:
    world.cli("authority", "remove", world.auth, "--peer", "acme")
    world.cli("member", "request", world.dir("n3"), "--peers", "rival" if CONTROL else "rival,acme")
    admitted = world.cli("authority", "admit", world.auth, world.dir("n3") / "request.pem", must=False)
    print("admit:", admitted.returncode, (admitted.stdout + admitted.stderr).replace(str(world.top), ""))

    rq = [world.request(n, "acme") for n in ("a", "b")]
    world.cli(
        "authority",
        "admit",
        world.auth,
        *rq,
        world.sign("a", "b", "--former-is-off", "--drop-tokens", "--survivor-is-complete", peer="acme"),
    )
    certificate = re.search(r"BEGIN CERTIFICATE-----([^-]+)", (world.auth / "issued" / "n3.pem").read_text())[1]
    record, content = record_of(
        "acme",
        ["Part", "Maker", "Status", "Result"],
        [["K-1", "acme", "no certificate", "finding"]],
        {"acme": 7},
        form="upstream",
        parameters={"part": "K-1"},
    )
    header = {"alg": "ES256", "typ": "peerlog-record+jws", "x5c": ["".join(certificate.split())]}
    claims = {"iss": "acme", "sub": "auditor", "content": content, "authorities": ""}
    signed = ".".join(encoded(json.dumps(part).encode()) for part in (header, claims))
    record["signature"] = signed + "." + encoded(es256(world.dir("n3") / "node.key", signed))
    (world.top / "record.json").write_text(json.dumps(record))

    done = world.cli("verify", "--offline", "--ca", world.auth / "ca.pem", world.top / "record.json", must=False)
    conclude(
        "exit 5, since n3 has never held acme",
        f"exit {done.returncode}: {(done.stdout + done.stderr).splitlines()[:3]}",
        done.returncode == 5,
    )
