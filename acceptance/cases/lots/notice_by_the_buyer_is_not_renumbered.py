"""A notice may name a non-member's part by its buyer. With a table of parts that is refused, and told to write what it has written."""

from _lots import door, files, main, notice


def steps(acme, rivet, trigger):
    contents = door("500200,pinworks") | files(raw=["500200"], outside=["pinworks"])
    contents |= files(notice=[notice("500200", "acme" if trigger else "pinworks", "H-77")])
    contents |= {
        "erp.conf": "parts.file = table-parts.csv",
        "table-parts.csv": "part,supplier,maker_part\n500200,pinworks,PIN\n",
    }
    print("expected: the files load, since the notice has the number that the bill's file has")
    return acme.run(contents) and acme.finds("recalls", why="S-1 holds the recalled lot")


if __name__ == "__main__":
    main(steps)
