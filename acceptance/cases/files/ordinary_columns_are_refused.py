"""Files with harmless extra columns must load."""

from _supplier import BOM, lists, main


def steps(acme, trigger):
    acme.given(lists("DOOR", "NUT ROD WIRE"))
    files = [
        {"raw.csv": "part,Revision\nNUT,0\nROD,1\nWIRE,2\n"},
        {"raw.csv": 'part,Name\nNUT, "A" grade\n'},
        {"bom.csv": BOM.strip() + ",Parent type,Type,Source\nDOOR,BOLT,rivet-co,1,Assembly,Part,Supplier\n"},
    ]
    return all([acme.run("load", each) for each in (files if trigger else [{"raw.csv": "part,Revision\nNUT,2\n"}])])


if __name__ == "__main__":
    main(steps)
