"""A maker recalls every PIN. acme, which does not trace pins, fits a BOLT from then on. The doors that it has shipped still hold PIN.
In the control, BOLT is added and PIN stays."""

from _lots import files, main, notice


def acme_files(*lines):
    return files(
        part=["DOOR"],
        product=["DOOR"],
        bom=[f"DOOR,{line},rivet-co,2" for line in lines],
        shipment=["DOOR,S-1,Northern Air,2026-02-02"],
    )


def steps(acme, rivet, trigger):
    rivet.given(files(part=["PIN", "BOLT"], raw=["PIN", "BOLT"], notice=[notice("PIN", "rivet-co", "*")]))
    acme.given(acme_files("PIN"))
    if not acme.finds("recalls", "DOOR", "S-1", why="S-1 was built with PIN"):
        raise RuntimeError("the recall does not reach S-1 at first")
    acme.given(acme_files("BOLT") if trigger else acme_files("BOLT", "PIN"), "--allow-removals")
    return acme.finds("recalls", "DOOR", "S-1", why="S-1 was built with PIN, and has not changed")


if __name__ == "__main__":
    main(steps)
