# B3014: one maker that keeps its bills secret spoils another maker's products, with nothing down

- Status: mended
- Promises: P230, P151
- Tests: FailedCallsTest, forms/one_secretive_maker_spoils_anothers_products.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: forge and mill both narrow `source` and `component`, as the manual advises. mill's list has acme, and forge's does not. TAIL has only mill's parts, and its own audit is complete and passes. `products` says `unknown`, waiting for forge, in 5 of 5 answers. It stays so for as long as the exports do.
- Cause and fix: as for B3005. The denial is of the count of forge's lines in `EvidenceQuery.LINE_RULES`, which then withholds the count of mill's.

## Fix

[A failure travels to its callers as an answer does](../failures-travel-as-answers.md), and holds up only the waits that it reaches. `FailedCallsTest` fails without that.
