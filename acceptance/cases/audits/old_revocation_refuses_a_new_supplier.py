"""A part whose ISO9001 certificate was revoked gets a certified supplier. Control: it was not revoked."""

from _week import Week, certificate, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """the third night is saved."""
    w.sync("acme", part=["DOOR", "PIN"], outside=["Alder", "Birch"], bom=["DOOR,PIN,Alder,1"])
    revoked = [f"PIN,ISO9001,{day(-100)}"] if trigger else []
    w.sync("acme", certificate=[certificate("PIN", "ISO9001")], revoked=revoked)
    w.sync("acme", certificate=[certificate("PIN", issued=-50)])
    return w.sync("acme", bom=["DOOR,PIN,Birch,1"], site_certificate=[site("Birch")], must=False).returncode == 0


main(case)
