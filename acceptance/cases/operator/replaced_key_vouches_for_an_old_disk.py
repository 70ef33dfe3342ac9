#!/usr/bin/env python3
"""The replica's machine is replaced, and the primary's disk goes back to before an acknowledged write. Whoever has the removed key says
in a farewell that it never held a write. In the control the removed machine runs, and tells the truth."""
import shutil, signal, socket, ssl, struct, time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def lie(w):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); context.check_hostname = False; context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(w.dir("n1") / "node.pem", w.dir("n1") / "node.key")
    with context.wrap_socket(socket.create_connection(("127.0.0.1", w.port["n0"] + 1), timeout=10)) as link:
        while len(theirs := link.recv(4096)) < 5: pass
        for kind, payload in ((0, theirs[4:5] + b"\x05QUERY" + b"\xff" * 8), (14, b"\x01\x00\x00")):
            link.sendall(struct.pack(">I", kind << 28 | len(payload)) + payload)
        time.sleep(1)

def case(lies):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.stop("n0"); shutil.copytree(w.dir("n0") / "data", w.top / "snapshot"); w.start("n0"); w.need("n0", "n1")
        if not eventually(lambda: w.write("n0", "later"), 15): raise RuntimeError("no write")
        w.port["n2"] = w.next_port
        w.cli("member", "request", w.dir("n2"), "--name", "n1", "--host", "127.0.0.1", "--port", w.port["n2"], "--peers", "x")
        w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem", w.sign("n0", "n2"), "--replace")
        w.cli("member", "install", w.dir("n2"), w.auth / "directory.txt", w.auth / "ca.pem", w.auth / "issued/n1.pem")
        w.stop("n0", signal.SIGKILL); shutil.rmtree(w.dir("n0") / "data"); shutil.copytree(w.top / "snapshot", w.dir("n0") / "data")
        if lies: w.stop("n1")
        w.install("n0"); w.start("n0", "n2")
        eventually(lambda: ("may be old" if lies else "had reached") in w.status("n0").get("reason", ""), 40)
        if lies: lie(w)
        eventually(lambda: w.query("n0")[0] == "complete", 8)
        status, rows, _ = w.query("n0")
        print(f"lies={lies}: {status} {rows}; next write {w.write('n0', 'next')}; {w.status('n0').get('reason')}")
        if status == "complete" and "later" not in rows: return "a removed key has made the peer lose an acknowledged write"
conclude(case)
