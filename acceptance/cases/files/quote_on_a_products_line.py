"""A quote opens on a product's line, which has no quantity, and an inch mark below closes it."""

from _supplier import lists, main


def steps(acme, trigger):
    name = '"big door' if trigger else "big door"
    bill = f'level,part,name,supplier,quantity\n0,DOOR,{name},,\n1,PIN,pin 1/2",rivet-co,1\n1,BOLT,bolt,rivet-co,1\n'
    acme.tries(lists("DOOR") | {"bom.csv": bill, "erp.conf": "bom.columns.level = level"})
    return acme.does_not_pass("DOOR", "it holds the expired PIN")


if __name__ == "__main__":
    main(steps)
