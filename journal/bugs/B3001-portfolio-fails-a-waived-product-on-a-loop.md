# B3001: the portfolio fails a product that passes its own audit

- Status: open
- Promises: P106, P342
- Tests: forms/portfolio_fails_a_waived_product_on_a_loop.py
- Kind: answer
- Symptom: The portfolio fails a product that passes its own audit.

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: a product is on a loop that leads to nothing raw, and has an expired certificate. Waive each row of `upstream` with its `Reasons`. `upstream` and `products` pass. `portfolio` and `upstream.findings` give the product `expired loop unknown_contents`, and fail.
- Cause: `ProductFindings.of` spares a product its loop only if that is its only fault.
- Fix: as for B3000.
