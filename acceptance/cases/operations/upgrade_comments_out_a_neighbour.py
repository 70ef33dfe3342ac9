#!/usr/bin/env python3
"""A member does not count EN 9100, and has struck every statement about it out of the earlier standard rules
(standard-0.2.0.dl). `rules upgrade` also strikes out the statements that share their lines."""

import re

from _operations import Site, main, standard_rules


def case(trigger):
    rules = standard_rules("0.2.0").replace('accepted("EN 9100").\n', "")
    if trigger:
        rules = re.sub(r'same_standard\([^)]*"EN 9100"[^)]*\)\. ?', "", rules)
    with Site() as w:
        w.up()
        w.rules("n0", rules)
        w.add(
            part=[["P"]],
            raw=[["P"]],
            certificate=[["P", "AS9100", "2099-01-01", "2020-01-01"]],
            revoked=[["P", "JIS Q 9100", "2022-01-01"]],
        )
        if "revoked on" not in w.show("audit", "P").stdout:
            raise RuntimeError("P is not revoked before the upgrade")
        w.show("rules", "upgrade")
        print("\n".join(line for line in w.at("rules", "get").stdout.splitlines() if "Left out" in line))
        print("expected: P is still revoked")
        return w.show("audit", "P").returncode == 0 and "the revoked part passes after the upgrade"


main(case)
