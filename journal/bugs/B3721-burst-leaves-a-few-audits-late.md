# B3721: a burst that cannot fit leaves a few audits late

- Status: open
- Promises: P49
- Tests: LoadTest
- Kind: overload
- Symptom: Of a burst of 2,000 audits that is far too large for the consortium, up to three can end late, where they should get 429.

## How it showed

In the load simulation at 400 nodes, on 2 of the 32 seeds from 52001: 52010 had three, and 52027 one. They had as many before and after [B3720](B3720-large-audit-is-let-go-after-a-long-queue.md)'s fix and the change of frames that showed it. It was not tried on real nodes.

## Cause

Not traced.
