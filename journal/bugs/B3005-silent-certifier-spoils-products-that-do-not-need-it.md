# B3005: one silent certifier spoils products that do not need it

- Status: mended
- Promises: P230, P337, P409
- Tests: FailedCallsTest, forms/silent_certifier_spoils_products_that_do_not_need_it.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: forge takes its certificates from sky, and both of sky's nodes stop. TAIL comes only from mill, with the standard rules, and has a part with 3,000 lines. `upstream TAIL` is complete and passes. `products` says `unknown`, waiting for sky, and the portfolio says "no evidence from its maker".
  In place of the long bill, a maker's own rule for `source` does it, or a second, healthy certifier that exports with `to`. A bill of 500 lines does not.
- Cause: `Ledger.takeReleases` releases nothing while `deepestFailure` is below the deepest wait. So one failed call under an aggregate withholds every aggregate in tables, at every peer.
- Fix: send a failure to the waits that rest on it, and release the others.

## Fix

[A failure travels to its callers as an answer does](../failures-travel-as-answers.md), and holds up only the waits that it reaches. `FailedCallsTest` fails without that.
