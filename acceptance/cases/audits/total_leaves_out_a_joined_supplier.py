"""`quantities` gives a short total when a supplier in `outside` has joined, and its buyer calls the part raw. Control: not raw."""

from _week import main, need, site


def case(w, trigger):
    """the rivets' total is 24, or there is none."""
    w.sync("smelt", part=["RIVET"], raw=["RIVET"], site_certificate=[site("smelt")])
    w.sync("rivet-co", part=["PANEL"], bom=["PANEL,RIVET,smelt,10"], site_certificate=[site("rivet-co")])
    # The flag only stands for a row that was loaded before rivet-co joined.
    w.sync(
        "acme",
        "--skip-check",
        "outside",
        part=["DOOR"],
        raw=["PANEL"] * trigger,
        outside=["rivet-co"],
        bom=["DOOR,PANEL,rivet-co,2", "DOOR,RIVET,smelt,4"],
        site_certificate=[site("acme")],
    )
    need(w.audit("DOOR") == 6, "the audit should say that nothing inside the panel was audited")
    return not any(row["Part"] == "RIVET" and row["Quantity"] == "4" for row in w.form("quantities", "DOOR")[1])


main(case)
