"""While a bill is lost, its product goes into a new one. Control: it does not."""

from _spring import begin, keeps_wire_open, load_acme, load_spring
from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the last digest does not call WIRE resolved."""
    begin(w, "DOOR,SPRING,rivet-co,1")
    w.monitor()
    load_spring(w, has_bill=False)
    w.monitor()
    load_acme(w, "DOOR,SPRING,rivet-co,1", "JET,DOOR,acme,1" if trigger else "JET,ROD,smelt,1")
    return keeps_wire_open(w)


main(case)
