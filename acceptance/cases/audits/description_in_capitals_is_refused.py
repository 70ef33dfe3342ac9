"""A product's name has the second line `STEEL, PAINTED`. Control: `STEEL`."""

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the file is refused, and then saved with the key that the refusal names."""
    w.sync("acme", part=["DOOR"])
    finish = "STEEL, PAINTED" if trigger else "STEEL"
    products = w.file("product.csv", f'id,name\nDOOR,"CARGO DOOR\n{finish}"\n')
    key = "multiline = true"
    return key in w.run("acme", "sync", products).stderr and w.sync_as_advised(products, key).returncode == 0


main(case)
