#!/usr/bin/env python3
"""A peer certifies by its own rule, and lists no parts. One line is under 00471 for 00417. The control lists them."""

from _caveats import Site, certificates, main


def case(trigger):
    with Site() as w:
        w.up()
        w.standard(
            "x",
            own="\ncertified(P) :- certificate_of(P, S, From, Until), accepted(S), From <= today, Until >= today.\n",
        )
        night = w.sync(
            "x",
            raw="part\nPIN\nSEAL\n",
            certificate=certificates("00417", "PIN"),
            bom="assembly,part,supplier,quantity\n00417,PIN,x,1\n00471,SEAL,x,1\n",
            **({} if trigger else {"part": "id\n00417\nPIN\nSEAL\n"}),
        )
        print("expected: a refused sync, or a finding")
        if night.returncode == 0 and w.at("x", "audit", "00417").returncode == 0:
            return "00417 passes without its uncertified seal"


main(case)
