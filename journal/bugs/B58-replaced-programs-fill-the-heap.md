# B58: replaced programs that queries still hold fill the heap

- Status: mended
- Promises: P54
- Tests: ReplacedRulesTest, EvaluatorTest, security/pinned_programs_fill_heap.py

## How it showed

48 changes of rules, each followed by a long query, left 180 MB live in a heap of 256 MiB, of which 29 MB were paid for. The node was paused for 69 of 110 s. This broke P54 of [the promises](../../acceptance/promises.md).

## Cause

A program that was replaced while a `Snapshot` held it was charged to nobody.

## Fix

Each query says which rules it holds. Once those are replaced, they are charged to their own peer until the last holder ends, with their plans (`SharedMemory`; see [B148](B148-replaced-rules-are-overcharged.md)). They are charged once, so an ordinary change of rules under thousands of queries costs a few MiB.
If a full node takes that memory back, the holders lose theirs too, and get 429 or start again.

Two others kept such programs. The cache of old rules counted 256 KiB for plans that may take far more, and now counts the most. A sweep for paths that was waiting held its rules, and is now dropped when another is asked for under new ones; that was read, and has no test.

## Test

`ReplacedRulesTest` fails if replaced rules are not charged, and `EvaluatorTest.aSiteHoldsItsRulesUntilItsAccountIsClosed` if a site does not say that it holds them.
In the original case, 122 rounds left 58 MB live, of which 39 MB were paid for, and the node was paused for 6 of 82 s.

## Cost

A query adds itself to a set at each peer that it reaches. The cache holds fewer old programs, so `as_of` across many changes of rules parses more often. Neither was timed.

## Attempts to break it

A reviewer who did not write the fix found that it refused honest queries. On two idle nodes with heaps of 512 MiB, 150 peers got new rules, and a query at their earlier versions then got 429 every time. It had been complete before the fix.
That is the cause of [B148](B148-replaced-rules-are-overcharged.md), which was found and mended meanwhile. Peers that had the same text are still each charged for their one program, which errs on the safe side.
