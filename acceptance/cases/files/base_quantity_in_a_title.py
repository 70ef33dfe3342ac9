"""A bill is for 100 doors, and says so only in its title. Control: it is for one."""

from _supplier import BOM, Member, lists, main


def steps(acme: Member, trigger: bool) -> bool:
    bill = f"Base quantity,100\n{BOM}DOOR,BOLT,rivet-co,400\n" if trigger else f"{BOM}DOOR,BOLT,rivet-co,4\n"
    acme.tries(lists("DOOR") | {"bom.csv": bill})
    return acme.total_is("DOOR", "BOLT", "4")


if __name__ == "__main__":
    main(steps)
