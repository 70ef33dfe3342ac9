"""An assembly moves to a non-member overnight, and `quantities` drops its bill, which the audit still follows. Control: not in part.csv."""

from _week import main, site


def case(w, trigger):
    """the rivets' total stays 24, or there is none, or the night is refused or warned of."""
    w.sync("smelt", part=["RIVET"], raw=["RIVET"], site_certificate=[site("smelt")])
    lines = ["PANEL,RIVET,smelt,10", "DOOR,RIVET,smelt,4"]
    w.sync(
        "acme",
        part=["DOOR", "PANEL"],
        bom=["DOOR,PANEL,acme,2", *lines],
        outside=["Platers"],
        site_certificate=[site("acme"), site("Platers")],
    )
    night = w.sync("acme", must=False, part=["DOOR"] + ["PANEL"] * trigger, bom=["DOOR,PANEL,Platers,2", *lines])
    w.audit("DOOR")
    return "PANEL" in night.stderr or not any(
        row["Part"] == "RIVET" and row["Quantity"] == "4" for row in w.form("quantities", "DOOR")[1]
    )


main(case)
