#!/usr/bin/env python3
"""A program has 30,000 constant facts. The control has 3,000."""

from _caveats import Site, main


def case(trigger):
    with Site() as w:
        w.up()
        program = "".join(f'ok("P-{number}").\n' for number in range(30000 if trigger else 3000))
        code, reply = w.call("x", "PUT", "/rules", program, kind="text/plain")
        print(f"{len(program) // 1024} KiB: expected 200; got", code, reply)
        if code != 200:
            return "a program within the limit of 1 MiB is refused"


main(case)
