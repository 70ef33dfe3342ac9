# B28: `why` takes an incomplete answer for a whole one

- Status: mended
- Promises: P30
- Tests: WhyTest

## How it showed

With a maker down, `why` gave 404 for true rows of a form. With `limit`, it proved a row that is not in the answer.

## Cause

`Prover` went on as soon as it had any row and the query began to wait for a peer, or ended with any verdict.

## Fix

With `limit`, only a complete answer will do. For a form it waits for the verdict, and gives 404 only if that is complete. If a peer is out of reach, late or over a limit, it names that peer and proves nothing.
If a peer is missing for a lasting reason, such as `denied`, it proves only what that peer could not change: a pass, a maker's own finding on whole evidence, or that a maker is no member.
For a part whose maker is out of reach, the console asks for the proof that the part is reached, which is a row of the form's plain query.

## Test

Two tests in `WhyTest`. Without the fix the form got 404, and the query with `limit` went on to look for a proof. The cases `why_trusts_an_incomplete_answer.py` and `why_denies_a_true_row_of_a_form.py` pass unchanged.

## Cost

While a maker is out of reach, no row of the form has a proof, and `why` takes until its deadline to say so.

## Attempts to break it

A reviewer who did not write the fix asked `why` on real nodes for every row of `upstream`, `expiring` and `where-used` in the attacks on [B26](B26-supplier-hides-a-part.md), and for each finding of `upstream` rewritten as a pass.
Every row of a complete answer had a proof, also with query text in a part's name. No false row had one. With a maker that denied the call, the rows that it could change got 403, and none got 404.
