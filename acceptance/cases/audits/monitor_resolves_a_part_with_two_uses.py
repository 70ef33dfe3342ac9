"""A revoked part has two uses. One's bill is lost, and later the other ends. Control: both in one night."""

from _spring import begin, keeps_wire_open, load_acme, load_spring
from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the last digest does not call WIRE resolved."""
    begin(w, "DOOR,SPRING,rivet-co,1", "DOOR,WIRE,smelt,1")
    w.monitor()
    load_spring(w, has_bill=False)
    if trigger:
        w.monitor()
    load_acme(w, "DOOR,SPRING,rivet-co,1", "DOOR,ROD,smelt,1")
    return keeps_wire_open(w)


main(case)
