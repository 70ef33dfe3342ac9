#!/usr/bin/env python3
"""One line of 00417's bill is written under 00471, by POST /facts. The control sends the same line as CSV."""

from _caveats import Site, certificates, main, need


def case(trigger):
    with Site() as w:
        w.up()
        first = w.sync(
            "x",
            part="id\n00417\nPIN\nSEAL\n",
            product="id\n00417\n",
            raw="part\nPIN\nSEAL\n",
            certificate=certificates("00417", "PIN"),
            bom="assembly,part,supplier,quantity\n00417,PIN,x,1\n",
        )
        need(first.returncode == 0, "the sync failed")
        taken = []
        for relation, header, row in (
            ("bom", "assembly,part,supplier,quantity", ["00471", "SEAL", "x", 1]),
            ("revoked", "part,standard,day", ["00471", "AS9100", "2025-01-01"]),
        ):
            if trigger:
                code, reply = w.call("x", "POST", "/facts", {"add": {relation: [row]}})
            else:
                code, reply = w.call(
                    "x", "POST", f"/facts/{relation}", f"{header}\n{','.join(map(str, row))}\n", kind="text/csv"
                )
            print(f"{relation}: expected 400; got", code, str(reply)[:300])
            taken += [relation] * (code == 200)
        if taken and w.at("x", "audit", "--all").returncode == 0:
            return f"the slips in {taken} were saved, and the portfolio passes"


main(case)
