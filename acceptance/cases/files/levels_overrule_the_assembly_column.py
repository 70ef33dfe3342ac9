"""An explosion is listed level by level, and names each line's assembly. That column is read and then overruled."""

from _supplier import lines, lists, main


def steps(acme, trigger):
    rows = ["1,DOOR,HINGE,acme,2", "1,DOOR,FRAME,acme,1", "2,HINGE,BOLT,rivet-co,4", "2,FRAME,LATCH,rivet-co,1"]
    acme.tries(
        lists("DOOR HINGE FRAME")
        | {
            "bom.csv": lines(
                "Level,Parent,part,supplier,quantity", rows if trigger else [rows[i] for i in (0, 2, 1, 3)]
            ),
            "erp.conf": "bom { columns { level = Level, assembly = Parent } }",
        }
    )
    acme.say("expected: a refusal, or BOLT in HINGE, as its line says")
    return acme.refused or acme.rows('?- bom(A, "BOLT", _, _).') == [("HINGE",)]


if __name__ == "__main__":
    main(steps)
