"""A revoked part is renumbered to a number that another bill has. Control: no bill has it."""

from _week import Week, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass."""
    lines = ["DOOR,500130,Alder,1", f"WING,{'A-77' if trigger else 'CLIP'},Alder,1"]
    w.sync("acme", part=["DOOR", "WING"], outside=["Alder"], raw=["500130", "A-77"], bom=lines)
    w.sync("acme", site_certificate=[site("acme"), site("Alder")], revoked=[f"500130,AS9100,{day(-5)}"])
    w.file("makers.csv", "part,maker_part\n500130,A-77\n")
    w.sync("acme", "--map", w.file("erp.conf", 'parts.file = "makers.csv"'), bom=lines, must=False)
    return w.audit("DOOR") == 6


main(case)
