#!/usr/bin/env python3
"""`authority retire` is killed after it has saved the directory, and is run again."""

import subprocess

from _operations import Site, main


def case(trigger):
    with Site() as w:
        w.cli("authority", "rotate", w.auth)
        if trigger:
            kill = ["strace", "-f", "-o", w.top / "trace", "-e", "inject=rename:signal=KILL:when=2", "-e", "rename"]
            if not subprocess.run([*kill, w.launcher, "authority", "retire", w.auth], check=False).returncode:
                raise RuntimeError("the command was not killed")
        print(w.cli("authority", "retire", w.auth, must=False).stderr)
        return (w.auth / "authority.key").exists() and "the retired key is still there"


main(case)
