# B642: one token or member can get others refused

- Status: open
- Promises: P52, P54
- Tests: none
- Kind: overload
- Symptom: One token's flood slows the others, and can get a few of their queries refused. A node that most of an origin's queries need can get them all refused by saying that it is full, and three nodes that call an origin's link full can hold it to 16 queries at a time.
- Workaround: Limit each client's rate at a proxy. Revoke the token, or remove the member.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

Not yet shown. Beside one token's flood, others' p99 went from 10 to 694 ms, and 10 of 18,000 audits were refused in 30 minutes. A hub that says it is full gets all refused. B118 covers only costly queries on one core. Admitted: limits, journal/isolation.md, B194.

## Cause

Cheap requests have no rate limit, and a node's word on load is believed. Fix: a bucket for each token, and trying the other copy before refusing.
