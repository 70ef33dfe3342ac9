"""Rivet Co's SPRING has Smelt's revoked WIRE in it, and Acme has a waiver for the spring."""

from _week import Week, day, site


def begin(w: Week, *lines: str) -> None:
    wires = ["WIRE", "ROD"]
    w.sync("smelt", part=wires, raw=wires, site_certificate=[site("smelt")], revoked=[f"WIRE,AS9100,{day(-1)}"])
    w.sync("rivet-co", part=["SPRING", "PIN"], site_certificate=[site("rivet-co")])
    load_spring(w, has_bill=True)
    w.sync(
        "acme",
        outside=["Stickwell", "Tapeco"],
        site_certificate=[site(each) for each in ("acme", "Stickwell", "Tapeco")],
        waiver=[f"SPRING,rivet-co,stock,dana,{day(300)}"],
    )
    load_acme(w, *lines)


def load_spring(w: Week, has_bill: bool) -> None:
    w.sync("rivet-co", "--allow-removals", bom=["PIN,ROD,smelt,1"] + ["SPRING,WIRE,smelt,1"] * has_bill)


def load_acme(w: Week, *lines: str) -> None:
    w.sync("acme", "--allow-removals", part=sorted({each.split(",")[0] for each in lines}), bom=lines)


def keeps_wire_open(w: Week) -> bool:
    return not any(each["part"] == "WIRE" and each["kind"] == "resolved" for each in w.monitor()["changes"])
