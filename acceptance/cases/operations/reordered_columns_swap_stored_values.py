#!/usr/bin/env python3
"""A member puts the columns of its own table in another order, and changes its rule to match."""

from _operations import RESOURCES, Site, main

BEFORE = '.decl recall(notice: text, part: text).\nstatus(P, "recalled") :- recall(_, P).\n'
REORDERED = '.decl recall(part: text, notice: text).\nstatus(P, "recalled") :- recall(P, _).\n'


def case(trigger):
    standard = (RESOURCES / "standard.dl").read_text()
    with Site() as w:
        w.up()
        w.at("rules", "install", w.file("rules.dl", standard + BEFORE))
        w.add(part=[["PIN"]], raw=[["PIN"]], certificate=[["PIN", "AS9100", {"date": "2999-01-01"}]])
        w.at("load", w.file("recall.csv", "part,notice\nPIN,N-17\n"))
        if w.show("audit", "PIN").returncode != 6:
            raise RuntimeError("the recall is no finding")
        w.show("rules", "install", w.file("rules.dl", standard + (REORDERED if trigger else BEFORE)))
        return w.show("audit", "PIN").returncode == 0 and "the recalled part passes"


main(case)
