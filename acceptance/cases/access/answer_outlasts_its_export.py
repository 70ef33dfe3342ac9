"""B898: an auditor that reads slowly gets all of a relation, and `complete`, long after its export was withdrawn.

The control revokes the token instead, which stops the same answer.
"""

import socket
import time

from _access import CONTROL, conclude, must, new_token, small
from common import port_of, query_request

ROWS = 200_000
DECLARATION = ".decl price(part: text, cents: int).\n"

with small(["acme"]) as cluster, socket.socket() as reader:
    cluster.put_rules("acme", DECLARATION + ".export price.")
    cluster.load_csv("acme", "price", ("part,cents\n" + "".join(f"P-{i:0100},{i}\n" for i in range(ROWS))).encode())
    visitor = new_token(cluster, "acme", "visitor", "auditor")
    cluster.peers["acme"]["visitor_token"] = visitor["token"]

    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    reader.connect(("127.0.0.1", port_of(cluster, cluster.peers["acme"]["primary"])))
    reader.sendall(query_request(cluster, "acme", "?- price(P, C).", 60_000, token="visitor"))
    received = bytearray()

    def read_slowly(seconds):
        for _ in range(10 * seconds):
            received.extend(reader.recv(20_000))
            time.sleep(0.1)

    read_slowly(4)
    if CONTROL:
        must(cluster, "acme", "DELETE", "/tokens/" + visitor["id"])
    else:
        cluster.put_rules("acme", DECLARATION)
    before = received.count(b'"P-')
    read_slowly(4)
    while part := reader.recv(1 << 20):
        received.extend(part)
    is_complete = b'"status":"complete"' in received
    conclude(
        "the answer stops, with no more rows than the sockets held",
        f"""{before} rows before, and {received.count(b'"P-') - before} after; complete: {is_complete}""",
        not is_complete,
    )
