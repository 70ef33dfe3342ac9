# B340: a peer that is back can be called unreachable

- Status: mended
- Promises: P31
- Tests: BlameTest

## How it showed

`tools/simulate 70076 1 --walks --outages` at dec09cb1, in one of 1,650 new seeds. One copy of the peer was behind a wall between two other members, which lasted until the deadline.
The other had crashed for 2 ms, 12 s earlier. The verdict was rightly incomplete, but called that peer `unreachable`.

## Cause

The origin forgot a failed link between two other nodes only when it carried something for the query again. But later attempts avoid that link, so it seldom does.

## The fix

Every 0.7 s, the origin asks each node that has reported a failed link whether it works again (`LinkPoll`), as it already asked absent copies. The word of a node that is down no longer counts.

Rejected: letting a cut expire. Attempts pause for up to 1.6 s and try four links in turn, so a lasting cut may go unreported for longer than a user would accept a stale one.
