"""Among 300 new products, `DOOR rev B` is not compared with DOOR. Control: among 100."""

from _writes import document, main, site


def case(acme, trigger):
    """the refusal that `DOOR rev B` gets alone, since an audit of DOOR would pass on the old bill."""
    acme.given(part=["DOOR"], bom=["DOOR,LATCH,rivet-co,1"], site_certificate=[site("acme")])
    texts = {
        f"{number}.json": document(f"KIT-{1000 + number}", ("LATCH", "rivet-co"))
        for number in range(300 if trigger else 100)
    }
    texts["door.json"] = document("DOOR rev B", ("LATCH", "rivet-co"), ("PIN", "rivet-co"))
    return not (acme.command("import", *acme.files(texts)) and acme.passes("DOOR"))


main(case)
