#!/usr/bin/env python3
"""A secret is removed, everything is backed up, and then the past is forgotten. Both machines are lost, and are rebuilt
from those backups. In the control only the stores are lost."""

import shutil

from _caveats import Site, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        secret = need(w.write("n0", "secret"), "no write")
        code, removal = w.call("x", "POST", "/facts", {"remove": {"f": [["secret"]]}})
        need(code == 200, "no removal")
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))
        w.up()
        need(w.call("x", "POST", "/forget", {"before": removal["version"]})[0] == 200, "nothing was forgotten")

        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            if trigger:
                w.put_back(w.dir(node))
            shutil.rmtree(w.dir(node) / "data/peers/x")
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.up()
        status, rows, verdict = w.query("n0", as_of={"x": secret})
        print("expected version_gone; got", status, rows, verdict)
        if rows:
            return "a forgotten version can be read again"
        need("version_gone" in str(verdict), "the query failed in another way")
        return None


main(case)
