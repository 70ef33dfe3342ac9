"""acme both makes and buys 500120. The table of parts gives its own lots the member's number, and their inputs are lost."""

from _lots import files, main, notice


def steps(acme, rivet, trigger):
    rivet.given(files(part=["PIN", "BAR"], raw=["PIN", "BAR"], notice=[notice("BAR", "rivet-co", "H-77")]))
    own = "500120" if trigger else "500121"
    contents = files(
        part=["DOOR", own],
        product=["DOOR"],
        raw=[own],
        bom=["DOOR,500120,rivet-co,1", f"DOOR,{own},acme,1"],
        lot_input=[f"DOOR,S-1,{own},acme,B-1", f"{own},B-1,BAR,rivet-co,H-77"],
        shipment=["DOOR,S-1,Northern Air,2026-02-02"],
    ) | {
        "erp.conf": "parts.file = table-parts.csv",
        "table-parts.csv": "part,supplier,maker_part\n500120,rivet-co,PIN\n",
    }
    return acme.refuses(contents) or acme.finds("recalls", why="S-1 holds acme's lot B-1, which was made from H-77")


if __name__ == "__main__":
    main(steps)
