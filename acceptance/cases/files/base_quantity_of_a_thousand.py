"""The product's line has the quantity 1.000, which in this file's style is a thousand."""

from _supplier import lists, main


def steps(acme, trigger):
    zeros = ".000" if trigger else ",000"
    bill = f"level;part;supplier;quantity\n0;DOOR;;1{zeros}\n1;BOLT;rivet-co;4{zeros}\n"
    acme.tries(lists("DOOR") | {"bom.csv": bill, "erp.conf": 'numbers = "1.234,5"\nbom.columns.level = level'})
    return acme.total_is("DOOR", "BOLT", "4")


if __name__ == "__main__":
    main(steps)
