# B622: `facts_read` tells a rival which parts a member buys

- Status: open
- Promises: P78, P104
- Tests: caveats/facts_read_counts_uses.py
- Kind: security
- Symptom: `facts_read` tells a rival which parts a member buys.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A rival asks `status@acme` of a third party's fastener. `facts_read` is 1 if acme buys it, and 0 if not. Shown in 3 of 3 runs; the control passes. Admitted: standard-rules, journal/where-used-from-above.md.

## Cause

`bought_outside` in standard.dl looks the part up in the private bills, and the count goes to the origin. Fix: keep an index of parts bought outside, or round other members' counts.
