# B2067: a settled row has no proof while an unrelated supplier is down

- Status: mended
- Promises: P30
- Tests: caveats/settled_row_has_no_proof.py

## How it showed

In the console, with one supplier stopped, `why` of a finding at another supplier waited for 30 s and gave 503.

## Cause

`why` of a form's row works the form out again. A peer is `unreachable` only once the deadline has passed, so no time was left for the proof, and the prover refused any such verdict.

## Fix

The form gets three quarters of the time, and its verdict may name unreachable peers. The form already refuses to give grounds for a row that is not settled.
The proof thus comes after 22 s by default. It could come at once if the prover judged the row at each notice of a missing peer.
