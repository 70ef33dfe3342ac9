#!/usr/bin/env python3
"""The replica's host puts a store of its own making, from a trial cluster, in place of the real one. The primary has
lost data/, but has its key and notes. The control leaves the replica's store alone."""

import shutil

from _caveats import Site, main, need


def case(trigger):
    with Site() as w, Site(base=24000) as trial:
        for each, keys in ((w, ["true-1", "true-2"]), (trial, ["forged-1", "forged-2", "forged-3"])):
            each.up()
            each.rules("n0")
            for key in keys:
                need(each.write("n0", key), "no write")
            if each is trial:
                need(trial.at("x", "backup", trial.top / "x.zip").returncode == 0, "no backup")
            each.stop_all("n0", "n1")
        shutil.rmtree(w.dir("n0") / "data")
        if trigger:
            shutil.rmtree(w.dir("n1") / "data/peers/x")
            w.cli("restore", trial.top / "x.zip", w.dir("n1"))
        w.start("n0", "n1")
        w.paired("n0", "n1", seconds=25)
        status, rows, _ = w.query("n0")
        w.at("x", "status")
        print("expected the true rows, or a refusal; the primary gave", status, rows)
        if "forged-1" in rows:
            return "the primary serves facts that its owner never wrote"


main(case)
