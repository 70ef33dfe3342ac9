"""A bill has Unit and Stock UOM. The second is taken for the quantity's, so grams are added to kilograms."""

from _supplier import lists, main


def steps(acme, trigger):
    acme.tries(
        lists("DOOR HINGE", "GREASE")
        | {
            "bom.csv": f"assembly,part,supplier,quantity,Unit,{'Stock UOM' if trigger else 'Stocked in'}\n"
            "DOOR,HINGE,acme,1,EA,EA\nDOOR,GREASE,acme,2,kg,kg\nHINGE,GREASE,acme,500,g,kg\n",
            "erp.conf": 'bom.units { g = "0.001 kg" }' + ("" if trigger else ', bom.ignore = ["Stocked in"]'),
        }
    )
    return acme.total_is("DOOR", "GREASE", "2.5")


if __name__ == "__main__":
    main(steps)
