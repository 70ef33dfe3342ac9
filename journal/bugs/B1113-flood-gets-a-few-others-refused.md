# B1113: a flood gets a few queries of other tokens refused

- Status: open
- Promises: P54
- Tests: promises/flood_gets_a_few_others_refused.py
- Kind: overload
- Symptom: Beside one token's flood, a few queries of other tokens can get 429.

## How it showed

In one of three recorded runs of the promise check's `hog` since [booking](../promise-check-after-booking.md). With seed 940205, six were refused.

## Cause

Not traced. It is what remains of [B112](B112-flood-gets-another-member-refused.md), where up to half were.
