#!/usr/bin/env python3
"""The peer and both node folders are backed up. Both stores are lost. The folders' backups are copied over the folders,
as `cp -a` does, and the peer is restored. In the control, the folders are deleted before they are put back."""

import shutil

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
        w.stop_all("n0", "n1")
        saved = {node: w.save(w.dir(node)) for node in ("n0", "n1")}
        w.up()
        version = w.write("n0", "before")
        _, first, _ = w.query("n0", as_of={"x": version})
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            if trigger:
                shutil.copytree(saved[node], w.dir(node), dirs_exist_ok=True)
            else:
                w.put_back(w.dir(node))
            shutil.rmtree(w.dir(node) / "data/peers/x")
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.start("n0", "n1")
        need(eventually(lambda: w.has_met("n0"), 60), "the copies have not met")
        if w.status("n0")["state"] != "serving":
            w.go_on("n0", "n1")
        need(eventually(lambda: w.write("n0", "after"), 90), "no write")
        status, again, _ = w.query("n0", as_of={"x": version})
        print(f"version {version}: expected {first}, or version_gone; got", status, again)
        return "one version gives two complete answers" if status == "complete" and again != first else None


main(case)
