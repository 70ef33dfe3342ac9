"""B3600: a lost bill comes back while the monitor runs, and is lost again. The next digest calls the recall and the screen resolved.

A relay between the monitor and its node holds the question for the recalls until the supplier's load is done. It changes nothing.
With --control that load comes just before the run.
"""

import json
import socket
import threading

from _recalled_ore import CLEAN_BOLT, PIN, of_ore, recalled_ore
from _trace import CONTROL, conclude
from common import port_of


def relay(port, word, before):
    """Returns its port. It calls `before` once, when a client first sends that word."""
    server = socket.create_server(("127.0.0.1", 0))
    due = [before]

    def pump(source, sink):
        try:
            while data := source.recv(65536):
                if word in data and due and source.getpeername()[1] != port:
                    due.pop()()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def serve():
        while True:
            client, node = server.accept()[0], socket.create_connection(("127.0.0.1", port))
            for ends in ((client, node), (node, client)):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return server.getsockname()[1]


def case():
    with recalled_ore((CLEAN_BOLT,)) as all_:

        def bills(*lines):
            all_.sync("rivet-co", "--allow-removals", bom=lines)

        all_.monitor("acme")
        if CONTROL:
            bills(PIN, CLEAN_BOLT)
        description = all_.cluster.folder / "cluster.json"
        text, node = description.read_text(), all_.cluster.peers["acme"]["primary"]
        port = relay(port_of(all_.cluster, node), b'"recalls"', lambda: bills(PIN, CLEAN_BOLT))
        relayed = json.loads(text)
        relayed["nodes"][node]["url"] = f"http://127.0.0.1:{port}"
        description.write_text(json.dumps(relayed))
        second = all_.monitor("acme")
        description.write_text(text)
        if of_ore(second) != ["new recall", "new screen"]:
            raise RuntimeError(f"the second digest is {second['subject']}")
        bills(CLEAN_BOLT)
        if told := of_ore(all_.monitor("acme"), "resolved"):
            return f"the notice stands and the pin's bill is only lost, and the digest says {told}"


conclude(case)
