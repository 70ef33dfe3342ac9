"""A lost bill is back for one night, whose audit is incomplete. Control: that audit is complete."""

from _spring import begin, keeps_wire_open, load_acme, load_spring
from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the last digest does not call WIRE resolved."""
    begin(w, "DOOR,SPRING,rivet-co,1")
    load_spring(w, has_bill=False)
    w.monitor()
    load_spring(w, has_bill=True)
    w.sync("acme", "--skip-check", "names", bom=["DOOR,SPRING,rivet-co,1"] + ["DOOR,KNOB,Knobs,1"] * trigger)
    w.monitor()
    load_spring(w, has_bill=False)
    load_acme(w, "DOOR,SPRING,rivet-co,1")
    return keeps_wire_open(w)


main(case)
