"""The first line of a quoted address ends with a comma. Control: it does not."""

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the file is taken, with multiline and its address ignored."""
    comma = "," if trigger else ""
    suppliers = w.file("outside.csv", f'supplier,Address\nTapeco,"1 Main St{comma}\nSpringfield, IL"\n')
    return w.sync_as_advised(suppliers, "multiline = true").returncode == 0


main(case)
