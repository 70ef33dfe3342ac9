#!/usr/bin/env python3
"""`authority rotate` is killed after it has saved the directory. It is run again, and the manual's steps follow."""

import subprocess

from _operations import Site, main


def case(trigger):
    with Site() as w:
        w.up()
        w.rules("n0")
        before = (w.auth / "directory.txt").read_text()
        if trigger:
            kill = [
                "strace",
                "-f",
                "-o",
                w.top / "trace",
                "-e",
                "trace=rename",
                "-e",
                "inject=rename:signal=KILL:when=3",
            ]
            subprocess.run([*kill, w.launcher, "authority", "rotate", w.auth], check=False, timeout=120)
            if (w.auth / "directory.txt").read_text() == before or "SIGKILL" not in (w.top / "trace").read_text():
                raise RuntimeError("the command was not killed after it had saved the directory")
        again = w.cli("authority", "rotate", w.auth, must=False)
        print(f"$ peerlog authority rotate   (exit {again.returncode})\n{again.stdout}{again.stderr}")
        for node in w.port:
            w.install(node, everything=True)
        retired = w.cli("authority", "retire", w.auth, must=False)
        print(f"$ peerlog authority retire   (exit {retired.returncode})\n{retired.stdout}{retired.stderr}")
        files = [w.auth / "ca.pem", w.auth / "directory.txt", w.auth / "issued/n0.pem"]
        done = w.cli("member", "install", w.dir("n0"), *files, must=False)
        print(f"$ peerlog member install   (exit {done.returncode})\n{done.stdout}{done.stderr}")
        return done.returncode != 0 and "the former key is retired, and the new one has issued no certificate"


main(case)
