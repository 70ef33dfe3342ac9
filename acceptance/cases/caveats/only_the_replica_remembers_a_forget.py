#!/usr/bin/env python3
"""After a backup, a secret is removed and its versions are forgotten. Both stores are lost, and the backup is restored.
The primary's node folder comes from a copy as old as the backup. In the control it has survived, as the replica's has."""

import shutil

from _caveats import Site, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        secret = w.write("n0", "secret")
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
        w.stop("n0")
        w.save(w.dir("n0"))
        w.up()
        _, removal = w.call("x", "POST", "/facts", {"remove": {"f": [["secret"]]}})
        code, reply = w.call("x", "POST", "/forget", {"before": removal["version"]})
        need(code == 200, f"forget got {code} {reply}")
        w.stop_all("n0", "n1")
        if trigger:
            w.put_back(w.dir("n0"))
        for node in ("n0", "n1"):
            shutil.rmtree(w.dir(node) / "data/peers/x")
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.start("n0", "n1")
        w.go_on("n0", "n1")
        w.need("n0", "n1")
        answers = [w.query(node, as_of={"x": secret})[:2] for node in ("n0", "n1")]
        print("expected version_gone at both copies; got", answers)
        return "a forgotten version is read" if any(status == "complete" for status, _ in answers) else None


main(case)
