# B3501: a query that waits for its parser is refused late

- Status: open
- Promises: P49
- Tests: none
- Kind: overload
- Symptom: On a full core, a query that still waits to be parsed gets 429 after its first second.
- Workaround: Bring load back gradually, and allow deadlines of 10 s or more.

## How it showed

In a traced run of the promise check's `restart`, once [the event loop had its core](B3500-refusal-waits-for-a-core.md). Of 17 late refusals, 13 were of forms that reached admission 1.2 to 2.0 s after they had arrived.

## Cause

A node's first form, a long query and one that names a version are read on another thread. Only admission refused in the first second, and it sees a query only afterwards.

## What was tried

This fix was [undone with its test](../overload.md#both-were-undone), since the nodes served far fewer answers with it and its two companions.

`LastChance` sets a timer on the event loop for such a query, counted from its arrival. If the node is under load at 0.75 s and the query allows under 6.4 s, it gets 429 then. The reading goes on, so the form's plans are there for the next who asks.
A query that is read on the loop itself, as most are, has no timer.

## Its test

`LastChanceTest` holds up a query's reading, and gets no reply without the fix. [The note on overload](../overload.md#rank-and-pace) has the runs.
