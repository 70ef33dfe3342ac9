# B3502: in an overload's first seconds, queries that allow a few seconds are kept and then miss

- Status: open
- Promises: P49, P52
- Tests: none
- Kind: overload
- Symptom: In an overload's first seconds, queries that allow 2 to 4 s can be kept, and get 429 at their deadlines.
- Workaround: Bring load back gradually, and allow deadlines of 10 s or more.

## How it showed

In the promise check's `overload` at 55954b78, 35 queries were refused at their deadlines of 2 to 4.2 s. Those that were looked at had been asked in the first two seconds of the step to 3×. An independent trace had found 86 such. It is a part of [B109](B109-admitted-queries-miss.md).

## Cause

A query was kept unless a price or a reported backlog objected, and both take seconds to rise. Each origin meanwhile had 47 to 70 queries open, and ended about 20 a second.

## What was tried

This fix was [undone with its test](../overload.md#both-were-undone), since the nodes served far fewer answers with it and its two companions.

`Pace` divides the one by the other, and a query that allows under 6.4 s is refused at its last chance unless it has 2.5 times that long. In a lasting crowd, one that would be refused then does not start.
[The note on overload](../overload.md#rank-and-pace) has the runs, the rules that failed, and the cost.

## Its test

`PaceTest` has a node that shares its time equally, and says nothing of its load. Without the rule, 263 to 311 queries were refused late on each of five seeds. Without the door, a crowd with deadlines of 2 s got no answer at all.
