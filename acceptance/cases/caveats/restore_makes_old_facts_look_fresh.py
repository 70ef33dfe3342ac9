#!/usr/bin/env python3
"""Both of x's stores are lost. A backup that lacks the last write is restored, and the owner signs for that. An audit and the
health check must date x's facts by the backup's last write. In the control, the backup lacks nothing."""

import shutil

from _caveats import Site, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.standard("x")
        w.add("x", part=[["PIN"]], raw=[["PIN"]])
        loaded = w.form("x", "upstream?part=PIN")["written_at"]["x"]
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
        if trigger:
            w.add("x", part=[["NUT"]], raw=[["NUT"]])
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            shutil.rmtree(w.dir(node) / "data" / "peers" / "x")
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.start("n0", "n1")
        if trigger:
            w.go_on("n0", "n1")
        w.up()
        told = w.form("x", "upstream?part=PIN")["written_at"].get("x")
        print(f"expected the time {loaded}; got {told}")
        if told != loaded:
            return "an audit takes the restore for a load"
        report = w.at("x", "status", "--stale-after", "2s").stdout
        return None if "the feed seems to have stopped" in report else "the status takes the restore for a load"


main(case)
