#!/usr/bin/env python3
"""The authority's folder is backed up, a node renews its certificate, and the folder is restored as membership.md says: a running node's directory is
copied in, and the request that the backup lacks is admitted again. The member is then removed. A client with the latest ca.pem must refuse its node.
The control restores nothing. It makes a network namespace of its own, since HTTPS needs addresses that are not loopback."""
import os, shutil, subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually
if "inside" not in sys.argv:
    if subprocess.run(["unshare", "-rn", "true"]).returncode:
        print("could not set the case up: no network namespace"); sys.exit(2)
    os.execvp("unshare", ["unshare", "-rn", sys.executable, __file__, "inside"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
HOSTS = {"a": "10.9.0.1", "b": "10.9.0.2"}
for host in HOSTS.values(): subprocess.run(["ip", "address", "add", host, "dev", "lo"], check=True)

def case(restores):
    with World() as w:
        auth, owner = w.top / "authority", w.top / "owner"
        def install(node): w.cli("member", "install", w.dir(node), auth / "ca.pem", auth / "directory.txt", auth / "issued" / f"{node}.pem")
        w.cli("authority", "init", auth)
        for i, (node, host) in enumerate(HOSTS.items()):
            w.cli("member", "request", w.dir(node), "--name", node, "--host", host, "--port", 24000 + 10 * i, "--peers", "acme")
        w.cli("owner", "place", owner, "acme", "--primary", w.dir("a"), "--replica", w.dir("b"))
        w.cli("authority", "admit", auth, w.dir("a") / "request.pem", w.dir("b") / "request.pem", owner / "placement.txt")
        install("a"); install("b")
        shutil.copytree(auth, w.top / "backup")
        w.cli("member", "request", w.dir("a")); w.cli("authority", "admit", auth, w.dir("a") / "request.pem"); install("a")
        w.start("a", "b")
        token = eventually(lambda: w.cli("owner", "token", owner, "--ca", auth / "ca.pem", must=False).stdout.strip(), 40)
        if not token: raise RuntimeError("no first token")
        if restores:
            shutil.rmtree(auth); shutil.copytree(w.top / "backup", auth)
            shutil.copy(w.dir("a") / "directory.txt", auth)
            w.cli("authority", "admit", auth, w.dir("a") / "request.pem")
        w.cli("authority", "remove", auth, "--peer", "acme")
        done = w.cli("token", "create", "t", "--url", "https://10.9.0.1:24000/v1/peers/acme", "--token", token, "--ca", auth / "ca.pem", must=False)
        print(f"restores={restores}: with the latest ca.pem, a change at the removed node exits with {done.returncode}: {done.stderr.strip()[:200]}")
        if done.returncode == 0: return "a client with the latest ca.pem brings the whole owner's token to a removed node"
conclude(case)
