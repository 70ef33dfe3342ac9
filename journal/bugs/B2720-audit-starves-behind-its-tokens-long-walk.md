# B2720: an audit can starve beside walks that allow many minutes

- Status: open
- Promises: P49, P132
- Tests: LoadTest
- Kind: overload
- Symptom: While every node runs a huge query that allows many minutes, a rare small audit gets 429 at its deadline.
- Workaround: Ask again. Give nightly jobs a token of their own.

## How it showed

In the load simulation, for one of 2,400 audits, with seed 52043. It had no report in 10 s, and a node had said that it was starved. The other audits of that run took at most 4.1 s.

## Cause

Not traced. We suppose that it shared a token with one of the huge queries, which had made that token heavy. In the heavy lane, a token's sites go by age, so the workaround is a guess too.
