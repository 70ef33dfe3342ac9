# B1824: a list of under 100 products may be cut to any length

- Status: open
- Promises: P210, P144, P112
- Tests: audits/cut_list_of_products.py
- Kind: false-pass
- Symptom: If `product.csv` has under 100 rows and is cut short, the portfolio passes without the lost products, and the monitor calls their findings resolved.
- Workaround: Let your export give the file its name only when it is complete.

## How it showed

An independent test of the feeds found it at fae2f5a7. The file has 5 of its 90 rows, and no last line break. The other 85 products keep their bills and their rows in `part`. `sync` exits with 0, and `audit --all` turns from failed to passed. With 100 rows it is refused.

## Cause

The mend of B610 guards only `bom` below 100 rows. A lost row of `product` hides findings too.
