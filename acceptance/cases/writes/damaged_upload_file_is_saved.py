"""One bit of an upload's temporary file changes on the disk, and both copies then save a row that was never sent.

In the control, nothing is damaged.
"""

import json
import os
import sys
import time

from cluster import Refused, running

ROWS = 20_000
HEAD = b'--cut\r\nContent-Disposition: form-data; name="file"; filename="test.csv"\r\n\r\npart,expires\n'


def flip_one_bit(folder):
    """Turns the first 2026 into 2036."""
    for _ in range(100):
        for path in folder.rglob("upload*"):
            if path.is_file() and (place := path.read_bytes().find(b",2026-")) >= 0:
                if "--control" not in sys.argv:
                    with open(path, "r+b", buffering=0) as file:
                        os.pwrite(file.fileno(), b"3", place + 3)
                return
        time.sleep(0.1)
    raise RuntimeError("the upload has no file")


def case():
    with running(["acme"], 2, "-Xmx256m") as cluster:
        cluster.put_rules("acme", ".decl test(part: text, expires: date).\n.export test.")

        def body():
            yield HEAD + "".join(f"P-{n:07},2026-01-01\n" for n in range(ROWS)).encode()
            flip_one_bit(cluster.node_folder(cluster.peers["acme"]["primary"]) / "data")
            yield b"\r\n--cut--\r\n"

        try:
            print(
                json.dumps(
                    cluster.call("acme", "POST", "/files?mode=load", body(), "multipart/form-data; boundary=cut")
                )[:200]
            )
        except Refused as refusal:
            if refusal.status != 503 or "--control" in sys.argv:
                raise
        false = [
            cluster.query("acme", "?- test(P, D), D != 2026-01-01.", copy=copy).rows for copy in ("primary", "replica")
        ]
        print("rows that were never sent, at each copy:", false)
        return any(false)


try:
    shows = case()
except Exception as error:
    print(f"could not be set up: {error!r}")
    sys.exit(2)
print("the bug shows" if shows else "all is right")
sys.exit(1 if shows else 0)
