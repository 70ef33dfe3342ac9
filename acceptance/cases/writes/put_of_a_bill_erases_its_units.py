"""PUT /facts/bom with the very lines that are stored says that it changed nothing, and erases every unit. Control: POST."""

from _writes import csv, main, site


def case(acme, trigger):
    """a refusal, or a reply that tells of the removal, or the unit stays. 500 g of glue are not 500 tubes with a cap each."""
    lines = ["DOOR,GLUE,acme,500", "GLUE,CAP,acme,1"]
    acme.given(
        part=["DOOR", "GLUE", "CAP"],
        raw=["CAP"],
        site_certificate=[site("acme")],
        bom=f"assembly,part,supplier,quantity,unit\n{lines[0]},g\n{lines[1]},\n",
    )
    units, total = acme.rows("?- bom_unit(A, P, S, Unit)."), acme.total("DOOR", "CAP")
    reply = acme.http("PUT" if trigger else "POST", "/facts/bom", csv("bom", lines), "text/csv")
    is_unchanged = (acme.rows("?- bom_unit(A, P, S, Unit)."), acme.total("DOOR", "CAP")) == (units, total)
    return is_unchanged or bool(reply and (reply["removed"] or reply["warnings"] or "bom_unit" in reply["relations"]))


main(case)
