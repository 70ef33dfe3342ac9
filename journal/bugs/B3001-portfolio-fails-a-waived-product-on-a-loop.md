# B3001: the portfolio fails a product that passes its own audit

- Status: mended
- Promises: P106, P342
- Tests: OwnAuditsTest, forms/portfolio_fails_a_waived_product_on_a_loop.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: a product is on a loop that leads to nothing raw, and has an expired certificate. Waive each row of `upstream` with its `Reasons`. `upstream` and `products` pass. `portfolio` and `upstream.findings` give the product `expired loop unknown_contents`, and fail.
- Cause: `ProductFindings.of` spares a product its loop only if that is its only fault.
- Fix: as for B3000.

## How it was mended

`ProductFindings` now judges a part once for each `Viewpoint` that some product's own audit has of it, so `portfolio` and `products` share all their code. [The journal](../one-judge-for-every-form.md) has more.
