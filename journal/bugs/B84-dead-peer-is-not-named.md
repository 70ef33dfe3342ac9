# B84: a needed peer that is down is not named

- Status: mended
- Promises: P31, P33
- Tests: BlameTest

## How it showed

After 1,000 other failures at one site, a dead member was neither named nor waited for. This breaks P31, P33 of [the promises](../../acceptance/promises.md).

## Cause

The verdict was worked out from whichever attempt was last. The review found four ways in which that showed.

1. A query that was passed to the partner named only its origin. That mechanism was removed for B25.
2. `Blame` preferred an earlier attempt's list, so a peer that had come back was blamed for a dead one.
3. `Outbox` dropped a site's failures beyond 1,000.
4. With a cut between two other members, the deadline could pass between attempts, or before the peer had been given up.

Two more were found by reading. The ledger knew only one of the peers that a batch was for. And a query that had once lost its memory gave that as its whole verdict.

## Fix

There is one rule: at the deadline, each peer that was called and still owes an answer is named, with its present reason, and no other.

- `Debts` keeps who owes an answer from one attempt to the next. A debt ends when its peer is heard from, or when an attempt runs to its end without it.
- `Blame.presentReason` gives `unreachable` if each copy is down, is not serving or is behind a failed link, and otherwise `deadline`. A peer that was absent stays `unreachable` until one of its copies answers a poll.
- A peer that has answered, and that a new attempt is only asking again, is not named in that attempt's first 0.7 s, unless it is down or nobody else owes anything.
- A report lists every peer that a message is for, and a site never drops a peer's first failure of each reason.
- A loss of memory takes the place only of the `deadline` entries.

## Test

`BlameTest` has a test for each cause but the first, and they fail without the fix. The review's cases for the second, third and fourth pass. The case for the first can no longer be set up.

`FailoverTest.aPeerThatHasComeBackIsNotNamedBesideOneThatHasNot` expected that a peer which had left a call unanswered for a minute was not named. It now expects `d deadline` as well, and is still exact.

## Cost

A report has about 5 more bytes for each further peer of a batch. An absent peer is polled every 0.7 s while an attempt runs.

## What else the review had read

| suspicion | outcome |
|---|---|
| A loss of memory hides an unreachable peer | It did, and is mended: `BlameTest.aLossOfMemoryDoesNotHideADeadPeer`. |
| A query that is passed to the partner can be run twice | No query is passed on any more (B25). |
| A node that answers pings but not queries is not failed over | One whose worker is stuck now is. One that ignores queries on purpose is not, as [the limits](../../docs/limits.md) say, and the verdict names each peer that was called there: `BlameTest.everyPeerThatAMessageWasForIsNamed`. |
| An origin that lacks a new peer drops its `as_of` | Mended as B21: the query ends with `unknown_peer` (`AsOfTest`). |

## Attempts to break it

A tester who did not write the fix paused, and then killed, both nodes of one peer among five real nodes. That peer alone was named as a plain callee, behind a guard and in an ordered answer, and it was also named beside a slow peer and beside 60,000 unknown names.
Its reason was `unreachable`, but for `deadline` in the first query after the pause, which had 0.5 s. A query that another peer ended early with `limit` named only that other peer.
