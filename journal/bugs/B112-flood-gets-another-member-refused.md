# B112: one token's flood gets another member refused

- Status: mended
- Promises: P35, P54
- Tests: AdmissionsTest, overload/flood_of_another_token.py

## How it showed

22% to 57% of the other member's queries were refused, in about two floods of five. The fuzzer got 10 of 18,000 refused, and some of its own replies were up to 4 s late. This breaks P35, P54 of [the promises](../../acceptance/promises.md).

## Cause

Three things made one token's flood the whole origin's overload. `Pace` nearly always found that a query with a deadline of 1 s can't fit. The flood's waiting queries counted as part of everyone's burst.
And the origin then refused by one count of running queries, which the flood filled.

## Fix

An overload is judged as if each query had at least 5 s, and without the waiting queries of tokens that are overloaded themselves.
When the origin is overloaded all the same, another token's running queries count for at most about twice as many as the newcomer's own token has.
The fuzzer's refusals had a second cause, [B131](B131-heavy-flood-counts-as-backlog.md), and its late replies that of [B117](B117-late-refusals-in-a-burst.md). Its run of 30 minutes has not been repeated.

## Test

`AdmissionQueueTest.anOverloadByOneTokenGetsNoneOfAnothersRefused` and `PaceTest.aQueryWithAShortDeadlineDoesNotMakeAnOverloadOfAShortQueue`. In the case, none of the other member's audits was refused in any of seven floods.

## Cost

An overloaded origin can run a few more queries than before, since modest tokens are let in.

## Attempts to break it

A tester who did not write the fix flooded a real one-core node with 300 costly queries a second from one token, with deadlines of 1 and 30 s mixed, of 6 s, and of 10 s. None of another member's 182 audits was refused or late.
The same flood under a hundred tokens did get them refused; see [B131](B131-heavy-flood-counts-as-backlog.md#attempts-to-break-it).

## A relapse before booking

Its case passed in earlier runs of CI, and then failed in one at 615f22a, whose admission and engine are those of 236d740. At three times the capacity, goodput was 40 a second of 80, and 3 audits got 429 late. Beside the flood, 1 of the other member's 700 audits was refused.
Other work ran on the machine's other cores at the time. The cause was not traced, and no fix was tried. The bug was open again until booking.

## Booking

[Booking](../booking.md) mends it: the largest holder's work does not count against the others. None of the other member's 315 audits was refused in the case's seven floods, and the slowest took 0.4 s.
The few refusals of one later run are [B1113](B1113-flood-gets-a-few-others-refused.md).
