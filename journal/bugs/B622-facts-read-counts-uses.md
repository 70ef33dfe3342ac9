# B622: `facts_read` tells a rival which parts a member buys

- Status: open
- Promises: P78, P104
- Tests: NoninterferenceTest
- Kind: security
- Symptom: A verdict's `facts_read` counts the private facts that a rule fetched, so it can tell how many match a value. So can an answer's time.
- Workaround: Store the rows that you export, where their number of sources is a secret.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A rival asks `status@acme` of a third party's fastener. `facts_read` is 1 if acme buys it, and 0 if not. Shown in 3 of 3 runs; the control passes. Admitted: standard-rules, journal/where-used-from-above.md.

## Cause

`facts_read` counted every fact that a rule fetched, and `bought_outside` and `makes` look a part up among the lines of private bills.

## Fix

In part. A skip scan of `bom` for a part's suppliers counts as no facts. That is how those two rules look, so the count no longer shows what a member buys or how often it uses a part.

Other reads of private facts still count, since the interface defines `facts_read` as all peers' stored facts fetched. Rounding would not help: a query can add known reads until the count tips over.

The interface settles the conflict. Its definition in section 2 comes after the privacy of section 1, and before section 6, which covers only the standard rules. A count that left out every private relation would be 0 for every audit.
Leaving out only the tables with a column that no rule exports would not do: with `ok(P, C) :- price(P, C), approved(P).`, the count still confirms a guess at an unapproved price.

An answer's time grows with the same reads, and the asker has a clock of its own. Only answering every query at its deadline would hide it.
