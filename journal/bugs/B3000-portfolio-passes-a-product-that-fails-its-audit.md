# B3000: the portfolio passes a product that fails its own audit

- Status: mended
- Promises: P106, P342
- Tests: OwnAuditsTest, forms/portfolio_passes_a_product_that_fails_its_audit.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: acme sells BOLT, and buys that number from a non-member for WING. The portfolio gives the product BOLT the reason `made_and_bought`, and `upstream BOLT` gives `non_member`. Waive it with the `reasons` of the portfolio's row.
  `peerlog audit --all` exits with 0, while `peerlog audit BOLT` and `audit --all --by-product` exit with 6. With the reasons of `upstream`'s row, it is the portfolio that fails. All have the standard rules.
- Cause: `Judgement.judge` has a branch for `part != product`, and a portfolio has no `product`. `ProductResults` makes up for that with `judgeAsRoot`, but `ProductFindings.of` does not.
- Fix: in `ProductFindings.of`, judge a part with `judgeAsRoot` for the product that it is itself, and leave that product out of the other rows. `ProductResults.failsItsOwnAudit` can then go. This mends B3001 too.

## How it was mended

`ProductFindings` now judges a part once for each `Viewpoint` that some product's own audit has of it, so `portfolio` and `products` share all their code. [The journal](../one-judge-for-every-form.md) has more.
