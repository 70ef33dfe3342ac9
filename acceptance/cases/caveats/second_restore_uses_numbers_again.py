#!/usr/bin/env python3
"""Both machines are rebuilt from the same backups twice, with a write after each. In the control, the node folders
survive the second time."""

import shutil

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))

        versions = []
        for key in ("first", "second"):
            w.stop_all(*w.procs)
            for node in ("n0", "n1"):
                if trigger or key == "first":
                    w.put_back(w.dir(node))
                shutil.rmtree(w.dir(node) / "data/peers/x")
            w.cli("restore", w.top / "x.zip", w.dir("n0"))
            w.start("n0", "n1")
            if not trigger and key == "second":
                w.go_on("n0", "n1")
            versions.append(need(eventually(lambda key=key: w.write("n0", key), 90), "no write"))

        status, rows, _ = w.query("n0", as_of={"x": versions[0]})
        print(f"the writes got {versions}; expected version_gone for the first, and got", status, rows)
        return "one version gives two complete answers" if status == "complete" else None


main(case)
