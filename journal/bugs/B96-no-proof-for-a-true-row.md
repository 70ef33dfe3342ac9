# B96: `why` gives 400 for a row of a complete answer

- Status: mended
- Promises: P30
- Tests: StandardRulesIT

## How it showed

The row's value was the name of no member, and the proof ended with `unknown_peer`.

## Cause

A proof binds the row's values first. Another rule then called a peer that the query itself never names, and that failure held back the aggregate which gives the row.

## Fix

If the row is in the answer and its proof still fails in that way, `Prover` asks the query as it is written, with proofs, and picks the row afterwards.

## Test

`StandardRulesIT.aRowHasAProofThoughItsValueWouldSendAnotherRuleToANonMember` was refused with `unknown_peer` without the fix. The case `no_proof_for_a_true_row.py` passes unchanged.

## Cost

Such a proof costs as much as proving the whole answer, and has one more `count` step for each column. Other proofs are as they were.

## Attempts to break it

A reviewer who did not write the fix reran the case, and asked for proofs of rows whose values were numbers, dates and query text. 1,437 new seeds of the simulation with proofs, rich in counts at other peers, passed. Nothing broke.
