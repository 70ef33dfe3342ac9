# B3403: a test that keeps 100 rows makes a query end with `limit`, though all its 1.5 million rows are complete

- Status: open
- Promises: P27, P50
- Tests: size/filter_makes_a_large_query_end_with_limit.py
- Kind: operations
- Symptom: A query that filters or joins many rows from a supplier can end with `limit` at the asked node within a second, with its spill space almost unused. The same query on the same facts is complete at another time.
- Workaround: Ask for fewer products at a time, or give the asked node a larger heap.

## How it showed

An independent test gave acme `inside(A, P) :- bom(A, K), line@mill(K, P).`, 100 products and 1.5 million parts at mill, with heaps of 192 MiB and no other load.
`?- product(A), inside(A, P).` is complete every time, with 1.5 million rows. With `starts_with(P, "R-00000")` added, the answer has 100 rows. That was complete when first asked, and then ended with `limit` at acme:
"the query needs more memory than one query may have there". Having been complete, it is not too big in itself. limits.md bounds working tables only "on each other node".

With the standard rules and a million parts, `?- product(A), source(A, P, M).` was complete. With `P != "x"` it ended with `limit` after 0.3 s, when 9 MB of some 380 MB had spilled.
With `status@M(P, S)` it did so from 200,000 parts. Larger heaps were not tried.

## Cause

This is from reading the code. `JoinTable.answered` puts a task on the `Agenda` for each answer, unless the answer is a row with no more work. A task takes 96 bytes, and can't lie on disk.
`Site.takeStep` reads all batches that have come before it runs any task, and `catchUp` does so too. So while a supplier sends faster than the origin can run both, answers only become tasks, until the account is full.
A supplier whose caches are cold is slow enough.

## A possible fix

Run tasks before reading more answers once the agenda is long. Or let one task stand for a range of a table's answers, which page already.
