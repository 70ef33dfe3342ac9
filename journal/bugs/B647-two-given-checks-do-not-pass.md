# B647: two of the given checks do not pass as written

- Status: mended
- Promises: P74, P122
- Tests: operator/plain_rules_begin_an_emptied_peer.py, language/where_used_round_a_long_loop.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Loops.py exits with 1, at 15 of 16: its `where-used` case needs the walk upward that f34868a4 closed. It is not in CI. Two `recovery` checks pass only through .ci/begin_afresh.py, which alters their requests (B290).

## Cause

Both checks were older than the interface's rules on `afresh` and on walking upward. The product was right.

## Fix

The conformance checks now send `afresh` themselves, and loops.py has no upward walk, so CI runs them with their requests unchanged. It lifts only loops.py's bounds on time.
They accept a plain install too, so one case here requires the 409, on real nodes. The other asks `where-used` round a loop of 40 peers that share their catalogues.
