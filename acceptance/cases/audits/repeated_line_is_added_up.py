"""A line that is repeated with another quantity is added up, with no mapping and no word. Control: the same quantity."""

from _week import main


def case(w, trigger):
    """the repeated line is refused, since no mapping says `repeated`."""
    done = w.sync(
        "acme",
        must=False,
        part=["DOOR", "PIN"],
        raw=["PIN"],
        bom=["DOOR,PIN,acme,20", f"DOOR,PIN,acme,{24 if trigger else 20}"],
    )
    if done.returncode == 0:
        w.form("quantities", "DOOR")
    return done.returncode == 2


main(case)
