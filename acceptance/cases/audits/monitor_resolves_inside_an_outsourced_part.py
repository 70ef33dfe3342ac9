"""A member's own assembly loses its bill as it moves to a non-member. Control: it was there already."""

from _spring import begin, keeps_wire_open, load_acme
from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the last digest does not call WIRE resolved."""
    begin(w, f"DOOR,PANEL,{'acme' if trigger else 'Stickwell'},1", "PANEL,WIRE,smelt,1")
    w.monitor()
    load_acme(w, "DOOR,PANEL,Stickwell,1")
    return keeps_wire_open(w)


main(case)
