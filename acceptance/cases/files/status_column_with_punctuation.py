"""A column Valid is watched, and one called Valid? is not. A certificate that says No counts."""

from _supplier import lines, main


def steps(acme, trigger):
    acme.may_refuse = True  # The control is refused too, which is right.
    acme.tries(
        {
            "part.csv": lines("id", "DOOR"),
            "raw.csv": lines("part", "DOOR"),
            "certificate.csv": f"part,standard,expires,{'Valid?' if trigger else 'Valid'}\nDOOR,AS9100,2099-12-31,No\n",
        }
    )
    return acme.does_not_pass("DOOR", "the file says that its certificate is not valid")


if __name__ == "__main__":
    main(steps)
