"""A client keeps trying to connect to a node that is starting. Once the port is open, five more ask for /healthz.

Should: they are answered well within a second, or no refusal could be on time (P49). The node starts up to 25 times.
In the control nobody connects until the node has said that it is listening.
"""

import contextlib
import socket
import sys
import time
import traceback

from world import World

REQUEST = b"GET /healthz HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"


def slowest_reply(port, is_ready):
    give_up, clients = time.monotonic() + 60, []
    while not clients:
        if time.monotonic() > give_up:
            raise TimeoutError("the node did not start")
        if is_ready():
            with contextlib.suppress(OSError):
                clients.append(socket.create_connection(("127.0.0.1", port), timeout=10))
        time.sleep(0.0005)
    time.sleep(0.05)
    began = time.monotonic()
    for _ in range(5):
        clients.append(socket.create_connection(("127.0.0.1", port), timeout=10))
        clients[-1].sendall(REQUEST)
    for client in clients[1:]:
        client.recv(100)
    for client in clients:
        client.close()
    return time.monotonic() - began


def case(trigger):
    with World() as w:
        log = w.top / "n0.log"

        def count(words):
            return log.read_text(errors="replace").count(words) if log.exists() else 0

        for _ in range(25 if trigger else 4):
            before, errors = count("is listening"), count("channel not registered")
            w.start("n0")
            seconds = slowest_reply(w.port["n0"], lambda before=before: trigger or count("is listening") > before)
            has_failed = count("channel not registered") > errors
            print(f"the slowest reply took {seconds:.2f} s", "and accepting failed" * has_failed, flush=True)
            w.stop("n0")
            if seconds > 0.8 and has_failed:
                return True
    return False


if __name__ == "__main__":
    try:
        bug = case("--control" not in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the bug shows" if bug else "right")
    sys.exit(1 if bug else 0)
