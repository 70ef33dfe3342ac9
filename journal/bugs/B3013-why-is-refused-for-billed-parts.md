# B3013: a used-up budget of guesses stops `why` for parts that the audit has reached

- Status: open
- Promises: P344, P30, P308
- Tests: forms/why_is_refused_for_billed_parts.py
- Kind: operations
- Symptom: A used-up budget of guesses stops `why` for parts that the audit has reached.

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: with the standard rules everywhere, use up the budget at mill. The audit is complete, but `why` gives 403 for the rows of mill's parts. For some rows it gives 503, and says that another member's step has no proof.
- Cause: the queries of `Grounds.of` and `ClaimQuery.of` name the part as a constant, so `Charges.refusal` takes it for a guess.
- Fix: let `Prover` vouch for the parts that its own first query has reached.
