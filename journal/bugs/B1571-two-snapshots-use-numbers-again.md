# B1571: two machines that go back unseen use version numbers again

- Status: open
- Promises: P7, P12, P14, P20, P21, P123
- Tests: caveats/two_snapshots_use_numbers_again.py
- Kind: answer
- Symptom: If both of a peer's machines go back to snapshots, and no witness of the later writes is in reach, the peer serves without those, and gives their numbers to new writes. That takes a consortium of two nodes, every witness away, or writes of the last second. We know no fix.
- Workaround: Send a verdict's `epochs` back with `as_of`, as `verify` does. After turning both machines back, and before any write, take a backup and restore it. The peer then goes on at unused numbers.

## How it showed

[The journal](../witnesses.md#what-cant-be-detected) admitted it at 8402eae0. It needs an ordinary fault at both copies at once.

Save both machines, write, put both back, and write again. `as_of` gives a second complete answer for one version. The control, which follows the workaround, passes.

## Cause

Every byte that the nodes can read, and all that they hear, is as after an ordinary restart of both.

## Why it is open

Only a rule that also acts on every such restart could mend it. [A skip](../skipped-versions.md) at each start of both copies would. But the interface says that a version counts the peer's writes (P6), so a restart with no write must keep it, and the next write must get the next number.

Two parts of it had a fix: [the notes that a power cut took](B2192-power-cut-takes-the-notes.md), and [telling the two states apart](B2193-reused-number-passes-for-the-earlier-state.md).
The case sends a bare `as_of`, and shows [what is left](../../docs/limits.md#two-machines-that-go-back-together).

## The attempt

That skip was built, in one line of `Losses.skipIfDue`. The case passed, and so did the `core` and `history` checks of conformance. Six of 167 scripted tests of replication failed. It was not kept:

- Each restart of both nodes raises the version with no write. A client that resends with `if_version` then gets 409, which it takes to mean that its first attempt was saved. So a plain power cut could lose a write that the client believes saved.
- Each such restart sends the whole store to each replica, which needs room for it, before any query is answered.

[B2002's fix](B2002-restore-refuses-a-resent-write.md) has ended the first of those harms. The second stands, and so does P6.

To skip only where the files look copied, by their times or inodes, would pass the case and miss a real snapshot, which keeps both.

## What has been mended

Where the consortium has a third node, or a machine has a second volume, [witnesses now hear of every write](B3460-idle-members-do-not-witness-a-write.md). This case has two nodes and one volume each, where the argument above holds.
