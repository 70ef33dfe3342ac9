"""A waived assembly's bill is empty one night: the revoked part inside is "resolved", and all passes. Control: the bill stays."""

from _week import certificate, day, main, need


def case(w, trigger):
    """the audit still fails, or at least it or the digest says that the spring's bill is missing."""
    w.sync("smelt", part=["WIRE"], raw=["WIRE"], certificate=[certificate("WIRE")], revoked=[f"WIRE,AS9100,{day(-3)}"])
    w.sync("rivet-co", part=["SPRING"], bom=["SPRING,WIRE,smelt,1"], certificate=[certificate("SPRING", until=-30)])
    w.sync(
        "acme",
        part=["DOOR"],
        bom=["DOOR,SPRING,rivet-co,1"],
        certificate=[certificate("DOOR")],
        waiver=[f"SPRING,rivet-co,stock from before the expiry,quality,{day(200)}"],
    )
    need(w.monitor()["findings"] == 1, "the wire should be a finding")
    w.sync("rivet-co", must=False, bom=[] if trigger else ["SPRING,WIRE,smelt,2"])
    digest, audit = w.monitor(), w.run("acme", "audit", "--all")
    return audit.returncode == 6 or "bill" in digest["text"] + audit.stdout


main(case)
