#!/usr/bin/env python3
"""A certificate's row says `withdrawn`, in a column named Standing. The control names it Status."""

from _caveats import FAR, Site, main


def case(trigger):
    with Site() as w:
        w.up()
        column = "Standing" if trigger else "Status"
        night = w.sync(
            "x",
            part="id\nPIN\n",
            raw="part\nPIN\n",
            certificate=f"part,standard,expires,{column}\nPIN,AS9100,{FAR},withdrawn\n",
        )
        print("expected: a refused sync, or a finding")
        if night.returncode == 0 and w.at("x", "audit", "PIN").returncode == 0:
            return "a part passes on a withdrawn certificate"


main(case)
