# B3883: an install with the right `if_version` is refused

- Status: mended
- Promises: P303, P8
- Tests: TraceEdgesTest, forms/install_with_if_version_is_refused.py

## How it showed

An independent test of the fix of B3516 found it at 4bd7d987. `PUT /rules?if_version=N` got 400 if the new rules took a line from a bill.

## Cause

Such an install makes two versions. The pair was refused on purpose, lest a client take the 409 of a retry for success.

## How it was mended

`if_version` guards the first version, and the rules apply only on top of that. Any other write gives a retry the same 409, so a client must read the rules anyway.
`aLineThatNewRulesTakeAwayStaysInEarlierLots` had asserted the refusal, and now asserts the install.
