# B3002: a complete portfolio has an open finding in no product

- Status: open
- Promises: P106, P341, P342
- Tests: forms/portfolio_invents_a_finding_in_no_product.py
- Kind: answer
- Symptom: A complete portfolio has an open finding in no product.

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: a maker's own rules give FLUX as a source. acme waives it with a `product`. The only product passes in `upstream` and `products`. `portfolio` and `upstream.findings` have the accepted row, and also an open one with `Affected` 0, so they fail.
- Cause: `Bills.supplies` gives such a part a supply with no uses. `ProductFindings.Ways.judge` then takes `supplied == EMPTY` for bills that are missing, and adds the unwaived outcome.
- Fix: skip a supply with no products where the part's holders account for it.
