# B491: a few bystanders are refused beside one token's flood

- Status: open
- Promises: P54
- Tests: promise-check/hog
- Kind: overload
- Symptom: Now and then, a few queries get 429 beside another token's flood at the same node.
- Workaround: Honour `Retry-After`, and revoke a token that floods.

## How it showed

Six times in `hog` with seed 940205, at 1d27ce6c, while the nodes' cores were 60% busy. Seed 940305 passed, and so do the cases of B112 and B210.

## Cause

Not traced.
