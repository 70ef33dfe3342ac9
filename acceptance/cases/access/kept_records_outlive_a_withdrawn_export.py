"""Two makers withdraw exports, and acme's audits are told so. Their bills, inputs and notices stay in acme's kept files.

`near` has a copy on acme's node, and withdraws `source` and `component`. `far` has none there, and withdraws `component`.
In the control, only `far` withdraws, and it withdraws both.
"""

import time

from _members import CONTROL, PAST, conclude, each, edited, form, members, standard_rules
from common import eventually

BOTH = ".export source, component to self.\n.export status,"
COMPONENT = ".export component to self.\n.export source, status,"
WITHDRAWALS = {"far": BOTH} if CONTROL else {"near": BOTH, "far": COMPONENT}


def kept_of(cluster, maker):
    files = b"".join(file.read_bytes() for file in (cluster.node_folder("n0") / "data" / "kept").glob("*"))
    return [word for word in (f"HEAT-OF-{maker.upper()}", f"NOTICE-OF-{maker.upper()}") if word.encode() in files]


def case():
    with members("acme", "far", "idle", "near", nodes=4) as cluster:
        if "n0" not in (cluster.peers["near"]["primary"], cluster.peers["near"]["replica"]):
            raise RuntimeError("near has no copy on n0")
        for maker in WITHDRAWALS:
            name = maker.upper()
            cluster.write(
                maker,
                {
                    "part": each("BAR", "ORE"),
                    "raw": each("ORE"),
                    "bom": [["BAR", "ORE", maker, 1]],
                    "lot_input": [["BAR", "B-1", "ORE", maker, f"HEAT-OF-{name}"]],
                    "notice": [[f"NOTICE-OF-{name}", "BAR", maker, "*", "crack", PAST]],
                },
            )
            cluster.write(
                "acme",
                {
                    "part": each(name),
                    "bom": [[name, "BAR", maker, 1]],
                    "lot_input": [[name, "SN-1", "BAR", maker, "B-1"]],
                },
            )
            form(cluster, "acme", "upstream", part=name)
            form(cluster, "acme", "recalls", part=name, lot="SN-1")
        if not eventually(lambda: all(len(kept_of(cluster, maker)) == 2 for maker in WITHDRAWALS), 60):
            raise RuntimeError("nothing was kept")

        for maker, exports in WITHDRAWALS.items():
            cluster.put_rules(maker, edited(standard_rules(), ".export source, component, status,", exports))
            for _ in range(3):
                missing = form(cluster, "acme", "upstream", part=maker.upper())["missing"]
                if not any(one["peer"] == maker and one["reason"] == "denied" for one in missing):
                    raise RuntimeError(f"the audit is not denied: {missing}")
                time.sleep(1)
        eventually(lambda: not any(kept_of(cluster, maker) for maker in WITHDRAWALS), 45)
        return [
            f"45 s after three audits were denied by {maker}, acme's kept files still have {left}"
            for maker in WITHDRAWALS
            if (left := kept_of(cluster, maker))
        ]


conclude(case)
