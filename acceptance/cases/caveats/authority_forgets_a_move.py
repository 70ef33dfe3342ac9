#!/usr/bin/env python3
"""The replica moves from n1, which is off, to n2, and 'later' is written. The machine with the administrator's and
the owner's folders goes back to a snapshot, and two other members join. n0 is rebuilt from its folder's backup.
n2 runs, and has the write. The control turns neither folder back."""

import os
import shutil

from _caveats import Site, eventually, main, need


def case(trigger):
    with Site() as w:
        w.up()
        w.rules("n0")
        w.write("n0", "a")
        # A snapshot keeps a file's time of creation, and so does a hard link.
        snapshot = w.save(w.auth)
        (snapshot / "directory.txt").unlink()
        os.link(w.auth / "directory.txt", snapshot / "directory.txt")
        w.save(w.c / "owners")
        shutil.copytree(w.dir("n0"), w.top / "n0", ignore=shutil.ignore_patterns("data", "pid"))
        w.stop("n1")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2", "--former-is-off"))
        w.install("n2", True)
        w.start("n2")
        w.install("n0")
        w.need("n0", "n2")
        need(eventually(lambda: w.write("n0", "later"), 20), "no write")
        if trigger:
            shutil.rmtree(w.auth)
            snapshot.rename(w.auth)
            w.put_back(w.c / "owners")
        w.authority_step("n2", "admit", w.request("n8", "v"))
        w.authority_step("n2", "admit", w.request("n9", "y"))
        w.stop("n0")
        shutil.rmtree(w.dir("n0"))
        shutil.copytree(w.top / "n0", w.dir("n0"))
        for node in ("n0", "n1", "n2"):
            print(w.cli("member", "install", w.dir(node), w.auth / "directory.txt", must=False).stderr, end="")
        w.start("n0", "n1")
        eventually(lambda: w.query("n0")[0] == "complete", 30)
        status, rows, _ = w.query("n0")
        print("expected ['a', 'later'], or a refusal; got", status, rows, w.status("n0"))
        if status == "complete" and "later" not in rows:
            return "the left-over copy is served, without an acknowledged write"


main(case)
