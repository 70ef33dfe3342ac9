"""A member's rule for `outside` needs its argument. The gate can't list the relation, and refuses."""

from _writes import Member, main, site


def case(acme: Member, trigger: bool) -> bool:
    """The rules and the facts are taken, and DOOR passes."""
    own = ".mode outside(+).\noutside(S) :- " if trigger else "outside(S) :- bom(_, _, S, _), "
    rules = acme.standard_rules() + own + 'S != self, S != "rivet-co".\n'
    return (
        acme.command("rules", "install", *acme.files({"rules.dl": rules}))
        and acme.sync(part=["DOOR"], bom=["DOOR,LATCH,rivet-co,1"], site_certificate=[site("acme")])
        and acme.passes("DOOR")
    )


if __name__ == "__main__":
    main(case)
