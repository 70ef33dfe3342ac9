# B176: a supplier can splice two attempts of a form, and so cut what honest members said

- Status: mended
- Promises: P74, P75, P76
- Tests: SplicedAttemptsTest, security/supplier_splices_two_attempts.py

## How it showed

A tester who played [a dishonest supplier](../results/dishonest-supplier.md) found it on real nodes, with forged frames. It showed an honest maker's part in the first attempt, held back some of that maker's answers, and left the part out of the second attempt.
`expiring`, `quantities` and `where-used` were then complete and wrong, though every line of the supplier's own bill was shown. This breaks P74, P75, P76 of [the promises](../../acceptance/promises.md).

## Cause

A form sums up the rows of all attempts, but a complete verdict vouches only for the last.

## Fix

An answer is complete only if its last attempt has found every row that earlier ones did. At the same versions, honest peers always give them again. `DistinctRows` marks the rows of the present attempt, on the heap and on disk.
Otherwise the query ends with `evaluation_error` at the origin, and the detail says that a member answered differently. A row does not show whose word it rests on, so the liar is not named.

The rule is in the engine, and not in the forms, since the same trick worked on any query: a user's own join could get a maker's `certified` without its `recalled`.

## Test

Two tests of `SplicedAttemptsTest` fail without the fix, and the third is their control. `DistinctRowsTest` checks the marks as the tables spill and grow.
The case `security/supplier_splices_two_attempts.py` passed in both of two runs, with all three spliced answers incomplete.

## Cost

One bit for each row of an answer, or for each slot of its table on disk.

## Attempts to break it

A tester who did not write the fix reran the first case, which passed, and then looked for an honest query that ends with this `evaluation_error`. None did.
Twelve peers on four nodes took writes of facts and rules through 4 kills, 50 pauses and about 1,200 reset connections, while the origin's node stayed up. The queries had loops, negation, counts, `order by` with `limit`, and three of the forms.
Of 3,368 complete answers, 175 took more than one attempt, and each of those was the same when asked again with `as_of`. Three queries of about 480,000 rows ended with `deadline`, and 341 proofs were given.
An answer of 700,000 rows at a node with 128 MB of heap had its links reset after 100,000 rows. It was complete at the second attempt, with no row repeated. No member joined or left in these runs.

The tester also read the change to `Peers`, which only adds a method.
