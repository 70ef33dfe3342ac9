"""Three peers have three copies each, on the same nodes. One replica's disk hangs while two of them are sending it
checkpoints. The third then makes a large upload and a small write, which that disk may hold up for only 5 s.
In the control, the disk hangs once those two have caught up. It mounts ext4, in a mount namespace of its own."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _copies import CONTROL, NO_REPLY, in_step, main, need, started, status, until
from common import random_text

BEHIND, THIRD, HUNG = ["p0", "p3"], "p6", "n2"
MOST_SECONDS = 20


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def file(rows):
    return ("a,b\n" + "".join(f"{i},{random_text(400)}\n" for i in range(rows))).encode()


def own_disk(cluster):
    image, data = cluster.folder / "disk", cluster.node_folder(HUNG) / "data"
    data.mkdir(exist_ok=True)
    run("truncate", "-s", "2G", image)
    run("mkfs.ext4", "-q", "-d", data, image)
    run("mount", "-o", "loop,noinit_itable", image, data)


def attempt(what, write):
    began, problem = time.monotonic(), None
    try:
        write()
    except NO_REPLY as refusal:
        problem = str(refusal).strip()
    took = time.monotonic() - began
    print(outcome := f"{what} got {problem or 200} after {took:.1f} s")
    return [outcome] if problem or took > MOST_SECONDS else []


def case():
    with started([f"p{i}" for i in range(7)], 3, copies=3, prepare=own_disk) as cluster, ThreadPoolExecutor() as pool:
        data, upload = cluster.node_folder(HUNG) / "data", file(40_000)
        for peer in [*BEHIND, THIRD]:
            need(in_step(cluster, peer), "the copies do not serve")
            cluster.put_rules(peer, ".decl f(a: int, b: text). .decl g(a: int).")

        def receives(peer):
            return (data / "peers" / peer / "incoming").exists()

        cluster.signal(HUNG, signal.SIGSTOP)
        for peer in BEHIND:
            cluster.load_csv(peer, "f", file(200_000))
        cluster.signal(HUNG, signal.SIGCONT)
        need(until(lambda: all(map(receives, BEHIND)), 60), "two checkpoints were not sent at once")
        for peer in [THIRD, *BEHIND * CONTROL]:
            need(in_step(cluster, peer), "the replica did not return")

        run("fsfreeze", "-f", data)
        try:
            need(CONTROL or all(map(receives, BEHIND)), "a checkpoint arrived too soon")
            large = pool.submit(attempt, "the upload", lambda: cluster.load_csv(THIRD, "f", upload))
            time.sleep(3)
            findings = attempt("a small write", lambda: cluster.write(THIRD, {"g": [[1]]})) + large.result()
            print(status(cluster, THIRD))
            return findings
        finally:
            run("fsfreeze", "-u", data)


if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--inside"])
main(case)
