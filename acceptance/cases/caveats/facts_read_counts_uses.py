#!/usr/bin/env python3
"""A rival asks acme for the status of a third member's bolt, which is in 37 of acme's bills, and of one that is in
none. In the control, neither is in any."""

from _caveats import Site, main


def case(trigger):
    with Site(("acme", "rival", "bolts")) as w:
        w.up()
        w.standard("acme", "rival")
        w.add(
            "acme",
            outside=[["Stickwell"]],
            bom=[[f"SECRET-{number}", "BOLT-1" if trigger else "NUT", "bolts", 1] for number in range(37)],
        )
        read = [
            w.ask("rival", f'?- status@acme("{part}", S).')[2]["stats"]["facts_read"]
            for part in ("BOLT-0", "BOLT-1", "BOLT-2")
        ]
        print("expected equal counts for BOLT-1 and BOLT-2; got", read[1:])
        if read[1] != read[2]:
            return "the verdict shows that acme buys the bolt"


main(case)
