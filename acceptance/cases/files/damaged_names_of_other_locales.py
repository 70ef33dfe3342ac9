"""A German spreadsheet makes the same date of the parts 3-10 and 03-10. One's certificate then covers the other."""

from _supplier import lines, main


def steps(acme, trigger):
    good, expired = ("03. Okt", "03. Okt") if trigger else ("3-10", "03-10")
    acme.tries(
        {
            "part.csv": lines("id", ["DOOR", good, expired]),
            "raw.csv": lines("part", [good, expired]),
            "bom.csv": f"assembly;part;supplier;quantity\nDOOR;{expired};acme;2\n",
            "certificate.csv": f"part;standard;expires\nDOOR;AS9100;31.12.2099\n{good};AS9100;31.12.2099\n{expired};AS9100;31.03.2024\n",
        }
    )
    return acme.does_not_pass("DOOR", "its part 03-10 has expired")


if __name__ == "__main__":
    main(steps)
