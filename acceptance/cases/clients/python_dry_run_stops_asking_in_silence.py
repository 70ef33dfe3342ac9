"""A misspelt bought part follows 10,000 others in Python's dry run. In the control it follows 9,999."""

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import running

peerlog = python_client()


def case():
    with running(["acme", "smelt"], 2, SMALL_HEAP) as cluster:
        listed = [f"ORE{number}" for number in range(9_999 if CONTROL else 10_000)]
        parts, bill = cluster.folder / "part.csv", cluster.folder / "bom.csv"
        parts.write_text("\n".join(["id", *listed, ""]))
        bill.write_text(
            "assembly,part,supplier,quantity\n" + "".join(f"DOOR,{part},smelt,1\n" for part in [*listed, "W1RE"])
        )
        peerlog.connect("smelt", cluster=cluster.folder).sync(parts)
        warnings = peerlog.connect("acme", cluster=cluster.folder).sync(bill, dry_run=True).warnings
        print("expected a warning; got", warnings)
        return None if warnings else "the dry run has no warning"


conclude(case)
