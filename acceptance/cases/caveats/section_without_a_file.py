#!/usr/bin/env python3
"""The mapping takes revocations from recalls.csv, which tonight's export has not written. The control has it."""

from _caveats import Site, certificates, main, need


def case(trigger):
    with Site() as w:
        w.up()
        mapping = w.file(
            "erp.conf",
            """part { file = materials.csv, columns { id = part }, ignore = [standard, expires, issued] }
raw { file = materials.csv, ignore = [standard, expires, issued] }
certificate { file = materials.csv }
revoked { file = recalls.csv }
""",
        )
        materials, recalls = w.file("materials.csv", certificates("PIN")), w.file("recalls.csv", "part,standard,day\n")
        need(w.sync("x", "--map", mapping, materials, recalls).returncode == 0, "the first night failed")
        w.file("recalls.csv", "part,standard,day\nPIN,AS9100,2025-01-01\n")
        night = w.sync("x", "--map", mapping, materials, *([] if trigger else [recalls]))
        print("expected: a refused sync, or a finding")
        if night.returncode == 0 and w.at("x", "audit", "PIN").returncode == 0:
            return "the sync succeeded without a file that its mapping names, and the audit passes"


main(case)
