#!/usr/bin/env python3
"""An uncertified seal goes into the door from tomorrow. In the control it does from yesterday."""

import time

from _caveats import Site, certificates, main, need


def case(trigger):
    with Site() as w:
        w.up()
        day = time.strftime("%Y-%m-%d", time.gmtime(time.time() + (86400 if trigger else -86400)))
        night = w.sync(
            "x",
            "--map",
            w.file("erp.conf", "bom.columns.valid_from = From\n"),
            part="id\nDOOR\nPIN\nSEAL\n",
            raw="part\nPIN\nSEAL\n",
            certificate=certificates("DOOR", "PIN"),
            bom=f"assembly,part,supplier,quantity,From\nDOOR,PIN,x,1,2020-01-01\nDOOR,SEAL,x,1,{day}\n",
        )
        need(night.returncode == 0, "the sync failed")
        outlook = w.form("x", "expiring?part=DOOR&days=30")
        print("expected a finding on", day, "\nexpiring in 30 days:", outlook["status"], outlook["rows"])
        if w.at("x", "audit", "DOOR", "--today", day).returncode == 0:
            return "the door passes on a day on which its file gives it an uncertified seal"


main(case)
