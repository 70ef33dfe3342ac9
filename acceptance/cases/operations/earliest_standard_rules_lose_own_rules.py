#!/usr/bin/env python3
"""A member with format 1's standard rules and a recall of its own takes the changelog's steps."""

from _operations import Site, main
from releases import FORMAT_ONE, launcher_of


def case(trigger):
    with Site(launcher=launcher_of(FORMAT_ONE)) as w:
        w.up()
        if not trigger:
            w.upgrade()
        w.rules("n0", w.cli("rules", "standard").stdout + 'status("PIN", "recalled").\n')
        w.add(part=[["PIN"]], certificate=[["PIN", "AS9100", {"date": "2999-01-01"}]])
        w.upgrade()
        token = w.cli("owner", "token", w.c / "owners/x").stdout.strip()

        def run(*arguments):
            url = f"http://127.0.0.1:{w.port['n0']}"
            done = w.cli(*arguments, "--url", url, "--at", "x", "--token", token, must=False)
            print(f"$ peerlog {' '.join(map(str, arguments))}   (exit {done.returncode})\n{done.stdout}{done.stderr}")
            return done

        run("status")
        if "rules install -" in run("rules", "upgrade").stderr:
            standard = w.file("standard.dl", w.cli("rules", "standard").stdout)
            if "--widen" in run("rules", "install", standard).stderr:
                run("rules", "install", "--widen", standard)
        rules = w.http("n0", "x", "GET", "/rules")[1]
        return "recalled" not in rules and "the recall is gone, without --discard-own-rules"


main(case)
