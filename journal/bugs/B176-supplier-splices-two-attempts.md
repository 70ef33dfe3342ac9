# B176: a supplier can splice two attempts of a form, and so cut what honest members said

Status: open

## How it showed

A tester who played [a dishonest supplier](../../docs/results/dishonest-supplier.md) found it on real nodes, with forged frames. It showed an honest maker's part in the first attempt, held back some of that maker's answers, and left the part out of the second attempt.
`expiring`, `quantities` and `where-used` were then complete and wrong, though every line of the supplier's own bill was shown. This breaks P74, P75, P76 of [the promises](../../docs/promise-list.md).

## Cause

A form sums up the rows of all attempts, but a complete verdict vouches only for the last.

## Fix

None has been tried yet. A complete form could be summed up from its last attempt's rows alone. Or the origin could refuse to call any answer complete unless its last attempt gave every earlier row again, which honest peers at pinned versions always do.

## Test

The case `security/supplier_splices_two_attempts.py` is expected to fail. It missed two of the forms in 2 of 18 runs, so a fix needs several runs.

## Cost

None so far.
