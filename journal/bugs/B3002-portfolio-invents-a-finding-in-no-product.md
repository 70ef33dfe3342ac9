# B3002: a complete portfolio has an open finding in no product

- Status: mended
- Promises: P106, P341, P342
- Tests: OwnAuditsTest, forms/portfolio_invents_a_finding_in_no_product.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: a maker's own rules give FLUX as a source. acme waives it with a `product`. The only product passes in `upstream` and `products`. `portfolio` and `upstream.findings` have the accepted row, and also an open one with `Affected` 0, so they fail.
- Cause: `Bills.supplies` gives such a part a supply with no uses. `ProductFindings.Ways.judge` then takes `supplied == EMPTY` for bills that are missing, and adds the unwaived outcome.
- Fix: skip a supply with no products where the part's holders account for it.

## How it was mended

A way of supply that no product has gets a row only if the part is in no product at all, or the answer is incomplete and some line has it. `ProductFindings` now judges a part once for each `Viewpoint` that some product's own audit has of it, so `portfolio` and `products` share all their code. [The journal](../one-judge-for-every-form.md) has more.
