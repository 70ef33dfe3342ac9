"""The syncs of one replica of three hang, while its links and its reads are well. Two tokens are revoked at the primary. That replica
is in touch with the primary, so it must answer neither. In the control no sync hangs. It needs strace."""

import contextlib
import signal
import subprocess
import time

from _copies import CONTROL, NO_REPLY, Refused, in_step, main, need, post, started, status


@contextlib.contextmanager
def hanging_syncs(pid):
    delay = "1us" if CONTROL else "120s"
    with subprocess.Popen(
        [
            "strace",
            "-qf",
            "-o",
            "/dev/null",
            "-p",
            str(pid),
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            f"inject=fsync,fdatasync:delay_enter={delay}",
        ],
        stderr=subprocess.DEVNULL,
    ) as tracer:
        try:
            time.sleep(2)
            need(tracer.poll() is None, "strace could not attach")
            yield
        finally:
            tracer.send_signal(signal.SIGKILL)


def revoke(cluster, token, copy):
    try:
        cluster.call("acme", "DELETE", f"/tokens/{token['id']}", copy=copy, timeout=15)
        return 200
    except NO_REPLY as problem:
        return getattr(problem, "status", "no reply")


def read(cluster, token):
    try:
        return cluster.query("acme", "?- f(X).", copy="replica", token=token["token"]).rows
    except Refused as refusal:
        return refusal.status


def case():
    with started(["acme"], 3, copies=3) as cluster:
        need(in_step(cluster, "acme"), "the copies did not meet")
        cluster.put_rules("acme", ".decl f(x: text). .export f.")
        cluster.write("acme", add={"f": [["secret"]]})
        tokens = [post(cluster, "acme", "/tokens", {"name": name}) for name in ("dana", "eli")]
        time.sleep(3)  # until the write's last notes are synced
        need(all(read(cluster, token) == [("secret",)] for token in tokens), "a live token is refused")
        with hanging_syncs(cluster.pid(cluster.peers["acme"]["replica"])):
            print("revoking at the primary:", [revoke(cluster, token, "primary") for token in tokens])
            print("revoking the second at the replica too:", revoke(cluster, tokens[1], "replica"))
            print("the replica is paired:", status(cluster, "acme", "replica").get("paired"))
            return [
                f"the replica still answers the revoked token of {token['name']}"
                for token in tokens
                if read(cluster, token) == [("secret",)]
            ]


main(case)
