"""The mapping skips the type N. A line of the type 0 is refused as a near miss, and the advice is followed."""

from _supplier import lists, main


def steps(acme, trigger):
    bill = f"assembly,part,supplier,quantity,Type\nDOOR,BOLT,rivet-co,1,{0 if trigger else 7}\nDOOR,PIN,rivet-co,1,L\n"
    files = lists("DOOR") | {"bom.csv": bill, "erp.conf": "bom.skip { Type = N }\n"}
    acme.tries(files)
    if "in only to take such lines" in acme.said:
        acme.tries(files | {"erp.conf": files["erp.conf"] + "bom.only { Type = 0 }"})
    return acme.does_not_pass("DOOR", "it holds the expired PIN")


if __name__ == "__main__":
    main(steps)
