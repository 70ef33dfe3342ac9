"""The monitor never tells a revocation that a maker shows, if that maker keeps its bills secret. Control: another maker does."""

from _week import certificate, day, edited, main, need, standard_rules


def case(w, trigger):
    """the second digest tells PIN as new, as `audit --all` shows it revoked."""
    secret = (
        edited(standard_rules(), ".export source, component, status", ".export status")
        + ".export source, component to self.\n"
    )
    w.install("rivet-co" if trigger else "smelt", secret)
    w.sync("smelt", part=["WIRE"], raw=["WIRE"], certificate=[certificate("WIRE")])
    w.sync("rivet-co", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN")])
    w.sync("acme", part=["DOOR"], bom=["DOOR,PIN,rivet-co,1", "DOOR,WIRE,smelt,1"], certificate=[certificate("DOOR")])
    w.monitor()
    w.sync("rivet-co", revoked=[f"PIN,AS9100,{day(-1)}"])
    need("revoked on" in w.run("acme", "audit", "--all").stdout, "the audit should show the revocation")
    return any(each["part"] == "PIN" and "revoked" in each["status"] for each in w.monitor()["changes"])


main(case)
