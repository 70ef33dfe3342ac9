"""A column Active has X for yes and a blank for no. The blank passes for harmless, so an inactive certificate counts."""

from _supplier import lines, main


def steps(acme, trigger):
    acme.may_refuse = True  # The control is refused too, which is right.
    acme.tries(
        {
            "part.csv": lines("id", "DOOR WING"),
            "raw.csv": lines("part", "DOOR WING"),
            "certificate.csv": f"part,standard,expires,Active\nWING,AS9100,2099-12-31,X\nDOOR,AS9100,2099-12-31,{'' if trigger else '-'}\n",
        }
    )
    return acme.does_not_pass("DOOR", "its certificate is not marked as active, though others are")


if __name__ == "__main__":
    main(steps)
