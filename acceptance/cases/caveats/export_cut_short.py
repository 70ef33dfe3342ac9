#!/usr/bin/env python3
"""Tonight's bom.csv ends after line 88 of 90, which its manifest shows. In the control it ends inside that line's quantity."""

from _caveats import Site, certificates, main, need


def case(trigger):
    with Site() as w:
        w.up()
        parts = [f"P-{number}" for number in range(100, 190)]
        lines = ["assembly,part,supplier,quantity\n"] + [f"DOOR,{part},x,12\n" for part in parts]
        listed = "".join(f"{part}\n" for part in parts)
        rest = {
            "part": "id\nDOOR\n" + listed,
            "raw": "part\n" + listed,
            "certificate": certificates("DOOR", *parts[:-1]),
        }
        counts = {"bom": len(parts)} | {name: text.count("\n") - 1 for name, text in rest.items()}
        rest["manifest"] = "file,rows\n" + "".join(f"{name}.csv,{rows}\n" for name, rows in counts.items())
        mapping = ("--map", w.file("erp.conf", "manifest = manifest.csv"))
        need(w.sync("x", *mapping, bom="".join(lines), **rest).returncode == 0, "the first night failed")
        need(w.form("x", "upstream?part=DOOR")["findings"] == 1, "no finding")
        night = w.sync("x", *mapping, bom="".join(lines[:89])[: None if trigger else -2], **rest)
        print("expected: a refused sync")
        if night.returncode == 0 and w.at("x", "audit", "DOOR").returncode == 0:
            return "two lines of the bill went, and the product now passes"


main(case)
