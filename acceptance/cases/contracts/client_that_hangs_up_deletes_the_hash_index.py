"""A loader hangs up while its write is being checked. In the control it waits for each reply.

`store.memory` is small, so that 70,000 assemblies stand for a peer whose hash index file does not fit in memory.
"""

import json
import socket
import time

from _design import main
from common import eventually
from world import World

PARTS = 70_000


def lines(first, count, step):
    return [[f"ASSEMBLY-{each}", f"PART-{each + step}", "x", 1] for each in range(first, first + count)]


def load(w):
    body = [{"relation": "part", "mode": "add"}]
    body += [[f"{kind}-{each}"] for each in range(PARTS) for kind in ("ASSEMBLY", "PART")]
    body += [{"relation": "raw", "mode": "add"}, *([f"PART-{each}"] for each in range(PARTS))]
    body += [{"relation": "bom", "mode": "add"}, *lines(0, PARTS, 0), {"end": True}]
    code, reply = w.http("n0", "x", "POST", "/load", "\n".join(map(json.dumps, body)).encode(), timeout=200)
    if code != 200:
        raise RuntimeError(reply)


def dry_run(w, number, hang_up_after):
    """Returns the seconds that it took."""
    rows = [{"relation": "bom", "mode": "add"}, *lines(number * 2000, 2000, 1), {"end": True}]
    body = "\n".join(map(json.dumps, rows)).encode()
    head = (
        f"POST /v1/peers/x/load?dry_run=true HTTP/1.1\r\nHost: a\r\nContent-Length: {len(body)}\r\n"
        f"Authorization: Bearer {w.peers['x']['owner_token']}\r\n\r\n"
    )
    with socket.create_connection(("127.0.0.1", w.port["n0"]), timeout=60) as client:
        start = time.monotonic()
        client.sendall(head.encode() + body)
        if hang_up_after is not None:
            time.sleep(hang_up_after)
        elif b" 200 " not in (reply := client.recv(4096)).split(b"\r\n")[0]:
            raise RuntimeError(reply)
        return time.monotonic() - start


def case(trigger):
    with World() as w:
        for node in ("n0", "n1"):
            with open(w.dir(node) / "node.conf", "a") as settings:
                settings.write("\nstore.memory = 4MiB\n")
        w.start("n0", "n1")
        w.need("n0", "n1")
        load(w)

        def files():
            return {file for file in w.dir("n0").glob("data/**/hashed/*") if file.stat().st_size > 1 << 20}

        def settled():
            found = files()
            time.sleep(3)
            return found == files() and found

        def built():
            w.http("n0", "x", "POST", "/query", {"form": "portfolio", "fresh": True}, timeout=60)
            return files()

        if not eventually(built, 90) or not (before := eventually(settled, 60)):
            raise RuntimeError("no hash index file was built")
        seconds = min(dry_run(w, number, None) for number in range(5))
        for number in range(30):
            dry_run(w, number, seconds * (number % 10 + 1) / 11 if trigger else None)
            time.sleep(seconds + 0.1)
            dropped = [line for line in (w.top / "n0.log").read_text().splitlines() if "is dropped" in line]
            if dropped or not before <= files():
                print(
                    f"after {number + 1} dry runs, {len(before - files())} of {len(before)} files are gone",
                    *dropped,
                    sep="\n",
                )
                return True
    return False


if __name__ == "__main__":
    main(case)
