"""An uncertified assembly is accepted if one of its lines is a non-member's part of the same number. Control: another number."""

from _week import certificate, main, site


def case(w, trigger):
    """the door fails, since rivet-co builds the latch from two parts, and its certificate for that has expired."""
    body = "LATCH" if trigger else "LATCH-BODY"
    w.sync(
        "rivet-co",
        part=["LATCH", "SPRING"],
        raw=["SPRING"],
        outside=["Stickwell"],
        site_certificate=[site("Stickwell")],
        bom=[f"LATCH,{body},Stickwell,1", "LATCH,SPRING,rivet-co,2"],
        certificate=[certificate("LATCH", until=-30), certificate("SPRING")],
    )
    w.sync("acme", part=["DOOR"], bom=["DOOR,LATCH,rivet-co,1"], certificate=[certificate("DOOR")])
    return w.audit("DOOR") == 6


main(case)
