#!/usr/bin/env python3
"""One sync at a new peer. The control installs the standard rules first."""

from _caveats import Site, main, need


def case(trigger):
    with Site() as w:
        w.up()
        if not trigger:
            w.standard("x")
        before = w.status("n0")["version"]
        need(w.sync("x", part="id\nPIN\n").returncode == 0, "the sync failed")
        after = w.status("n0")["version"]
        if after != before + 1:
            return f"expected version {before + 1}; got {after}"


main(case)
