# B2882: a recall or a screen's finding that lies hundreds of parts deep has no proof

- Status: mended
- Promises: P30, P250
- Tests: files/deep_recall_has_no_proof.py

## How it showed

In `all_requests_at_once.py --all-forms`, 24 such proofs got 400. To repeat it, give one peer a chain of 300 parts with a notice on the last, ask `recalls` for the first, and send the row to `/why`.
A chain of 100 is proved, and so is the row of `upstream` on the chain of 300. It was found after the last change of code, so it has no test, and the workaround was not tried.

## Cause

By the message, the row's grounds are one query with literals for each step, which meets the language's limit on a body.

## A later case

An independent reading of what the journal, documents and tests admitted wrote it, at 55954b78.

- Cause: `Prover.grounds` parses the row's grounds as one body, which meets the limit of 256 literals. Fix: have the form give them as rules of 200 literals each.

## How it was mended

A way of over 200 steps is now given as rules of 200 steps each, which the body calls.
