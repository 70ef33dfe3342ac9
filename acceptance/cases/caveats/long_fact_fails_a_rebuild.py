#!/usr/bin/env python3
"""A peer has two long facts, and its primary's disk is emptied. In the control, the facts are short."""

import shutil

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    rows = [("a" * 300, "b"), ("c", "d" * 3000)] if trigger else [("a", "b"), ("c", "d")]
    with Site() as w:
        w.up()
        w.program("x", ".decl f(k: text, v: text). .export f.")
        w.add("x", f=rows)
        w.stop("n0")
        shutil.rmtree(w.dir("n0") / "data/peers/x")
        w.start("n0")

        def outcome() -> str | None:
            status = w.status("n0")
            reason = status.get("reason", "")
            return "paired" if status.get("paired") else reason if "no proof" in reason else None

        if (end := need(eventually(outcome, 60), "the copies do not meet")) != "paired":
            return f"an honest replica is refused: {end}"
        return None if w.ask("x", "?- f(K, V).")[:2] == ("complete", rows) else "the primary has other facts"


main(case)
