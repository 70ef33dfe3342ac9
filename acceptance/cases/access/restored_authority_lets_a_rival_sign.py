"""B1554: an authority's folder that is restored as the manual says lets a rival sign records as another member.

The rival's certificate names acme before acme joins, and the backup is from before that certificate.
With --moved the backup has the certificate, and acme has since moved a copy. In the control nothing is restored. No node runs.
"""

import base64
import json
import re
import shutil
import subprocess
import sys

from _access import CONTROL, conclude
from _records import record_of
from world import World


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def rivals_record(w: World) -> str:
    certificate = re.search(r"BEGIN CERTIFICATE-----([^-]+)", (w.auth / "issued/n0.pem").read_text())[1]
    record, content = record_of("acme", ["K"], [["invented"]], {"acme": 7}, query="?- f(K).")
    header = {"alg": "ES256", "typ": "peerlog-record+jws", "x5c": ["".join(certificate.split())]}
    claims = {"iss": "acme", "sub": "auditor", "content": content, "authorities": ""}
    signed = ".".join(encoded(json.dumps(part).encode()) for part in (header, claims))
    sign = ["openssl", "dgst", "-sha256", "-sign", w.dir("n0") / "node.key"]
    der = subprocess.run(sign, input=signed.encode(), capture_output=True, check=True).stdout
    halves = (int.from_bytes(half, "big").to_bytes(32, "big") for half in (der[4 : 4 + der[3]], der[6 + der[3] :]))
    return json.dumps(record | {"signature": signed + "." + encoded(b"".join(halves))})


def verify(w: World) -> int:
    return w.cli("verify", "--offline", "--ca", w.auth / "ca.pem", w.top / "record.json", must=False).returncode


with World(peers=("rival",)) as w:
    is_moved, backup = "--moved" in sys.argv, w.top / "backup"
    shutil.copytree(w.auth, backup)
    w.cli("member", "request", w.dir("n0"), "--peers", "rival,acme")
    w.cli("authority", "admit", w.auth, w.dir("n0") / "request.pem")
    (w.top / "record.json").write_text(rivals_record(w))
    if is_moved:
        shutil.copytree(w.auth, backup, dirs_exist_ok=True)
    requests = [w.request(node, "acme") for node in "abc"]
    w.cli("authority", "admit", w.auth, *requests, w.sign("a", "b", peer="acme"))
    if is_moved:
        w.cli("authority", "place", w.auth, w.sign("a", "c", "--survivor-is-complete", peer="acme"))
    before = verify(w)
    if not CONTROL:
        shutil.copy(w.auth / "directory.txt", backup)
        w.auth = backup
    w.cli("authority", "admit", w.auth, w.dir("n0") / "request.pem", *requests)
    after = verify(w)
    conclude("exit 5 before and after the restore", f"exit {before}, and then {after}", before == after == 5)
