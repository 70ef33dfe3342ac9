#!/usr/bin/env python3
"""A member has a rule of its own for recalls, and its export writes an accent as a letter and a mark (NFD).
Under 0.1.0 the recalled part is a finding. It takes the changelog's steps, and syncs the very same files."""

import unicodedata

from _operations import RELEASE_0_1_0, Site, launcher_of, main, standard_rules


def case(trigger):
    part = unicodedata.normalize("NFD" if trigger else "NFC", "GEHÄUSE-1")
    with Site(launcher=launcher_of(RELEASE_0_1_0)) as w:
        w.up()
        w.rules("n0", standard_rules("0.1.0") + '.decl recall(part: text).\nstatus(P, "recalled") :- recall(P).\n')
        files = [
            w.file("part.csv", f"id\nPUMP\n{part}\n"),
            w.file("raw.csv", f"part\n{part}\n"),
            w.file("bom.csv", f"assembly,part,supplier,quantity\nPUMP,{part},x,1\n"),
            w.file("certificate.csv", f"part,standard,expires\nPUMP,AS9100,2099-01-01\n{part},AS9100,2099-01-01\n"),
            w.file("recall.csv", f"part\n{part}\n"),
        ]
        w.at("load", *files)
        if "recalled" not in w.show("query", "--form", "upstream", "PUMP").stdout:
            raise RuntimeError("0.1.0 does not find the recall")
        w.upgrade()
        w.show("rules", "upgrade")
        w.show("sync", *files)
        print("expected: the recalled part is still a finding")
        return w.show("audit", "PUMP").returncode == 0 and "the product passes, with a recalled part inside"


main(case)
