#!/usr/bin/env python3
"""Both machines go back to snapshots, and another write takes a lost one's number. Neither `as_of` with the epochs of
the earlier verdict, nor `verify` of its record, may take the new state for the old. In the control nothing goes back."""

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))
        w.up()
        version = need(w.write("n0", "before"), "no write")
        verdict = w.query("n0")[2]
        record = w.top / "record.json"
        need(w.at("x", "query", "--record", record, "?- f(other).").returncode == 0, "no record")

        w.stop_all("n0", "n1")
        for node in ("n0", "n1") if trigger else ():
            w.put_back(w.dir(node))
        w.up()
        after = need(eventually(lambda: w.write("n0", "after"), 60), "no write")
        need((after == version) == trigger, f"the writes got the versions {version} and {after}")

        for node in ("n0", "n1"):
            status, rows, again = w.query(node, as_of=verdict["versions"], epochs=verdict.get("epochs", {}))
            need(status in ("complete", "incomplete"), f"the query got {status} {again}")
            found = rows, [gap["reason"] for gap in again["missing"]]
            if found != (([], ["version_gone"]) if trigger else (["before"], [])):
                return f"version {version} gave {found}"
        code = w.at("x", "verify", record).returncode
        return None if code == (3 if trigger else 0) else f"verify ended with {code}"


main(case)
