"""A typed file has a space after each comma. A quoted value keeps its quotes, so `only` drops its line."""

from _supplier import lists, main


def steps(acme, trigger):
    value = '"In production"' if trigger else "In production"
    acme.tries(
        lists("DOOR")
        | {
            "bom.csv": f"assembly, part, supplier, quantity, Phase\nDOOR, LATCH, rivet-co, 1, Released\nDOOR, PIN, rivet-co, 1, {value}\n",
            "erp.conf": 'trim = true\nbom { only { Phase = [Released, "In production"] } }',
        }
    )
    return acme.does_not_pass("DOOR", "the line of the expired PIN has a value that `only` lists")


if __name__ == "__main__":
    main(steps)
