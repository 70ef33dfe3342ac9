"""A new certificate does not lift the revocation of a non-member's part. Control: the part is the member's own."""

from _week import certificate, day, main, need, site


def case(w, trigger):
    """the door passes after the new certificate, as the manual says; or else the row or the load says that the part is revoked."""
    supplier, own = ("Stickwell", []) if trigger else ("acme", ["TAPE"])
    w.sync(
        "acme",
        part=["DOOR", *own],
        raw=own,
        bom=[f"DOOR,TAPE,{supplier},1"],
        outside=["Stickwell"],
        site_certificate=[site("acme"), site("Stickwell")],
        revoked=[f"TAPE,AS9100,{day(-10)}"],
    )
    need(w.audit("DOOR") == 6, "the revocation does not count")
    loaded = w.sync("acme", must=False, certificate=[certificate("TAPE", issued=-1)])
    audit = w.run("acme", "audit", "DOOR")
    return audit.returncode == 0 or "revo" in audit.stdout + loaded.stderr


main(case)
