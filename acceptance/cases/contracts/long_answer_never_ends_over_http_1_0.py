"""An HTTP/1.0 client asks for a long answer, and offers to keep the connection. In the control it does not offer."""

import http.client
import socket

from _design import main, peer_with

PARTS = [f"PART-{each}" for each in range(20_000)]


def case(trigger):
    with peer_with(
        {"part": [["TOP"], *([part] for part in PARTS)], "bom": [["TOP", part, "x", 1] for part in PARTS]}
    ) as w:
        offer = "Connection: keep-alive\r\n" if trigger else ""
        with socket.create_connection(("127.0.0.1", w.port["n0"]), timeout=40) as client:
            client.sendall(
                f"GET /v1/peers/x/forms/upstream?part=TOP HTTP/1.0\r\nHost: a\r\n{offer}"
                f"Authorization: Bearer {w.peers['x']['owner_token']}\r\n\r\n".encode()
            )
            reply = http.client.HTTPResponse(client)
            reply.begin()
            if reply.status != 200:
                raise RuntimeError(reply.status)
            print(dict(reply.headers))
            try:
                return b'"status":"complete"' not in reply.read()
            except TimeoutError:
                print("the body had no end, 10 s after the deadline")
                return True


if __name__ == "__main__":
    main(case)
