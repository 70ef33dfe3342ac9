# B61: a copy that once lacks a file descriptor stops for good

- Status: mended
- Promises: P38, P55
- Tests: CopiesTest, NoDescriptorsTest, transport/descriptors_return_copy_stays_stopped.py

## How it showed

A replica was still `stopped`, and blamed its disk, 30 s after its descriptors were back. The peer took no writes. This breaks P38, P55 of [the promises](../../acceptance/promises.md).

## Cause

`StoreHealth` makes every error final.

## Fix

A copy that has stopped for "Too many open files" closes its store, and opens it again each second until that works. It then meets its partner, just as after a restart. No sync has failed, so this is as safe as a restart.
The rule is in `HostedCopy`, so it also covers a store that can't be opened at the start, a checkpoint, and a copy's record. Such an error is never taken for damage.

Strangers' shares now follow the limit on open files (`OpenFiles`): a half for clients, an eighth for handshakes of links, and a sixteenth for connections that are not yet counted.

## Test

`CopiesTest.aCopyThatLackedFileDescriptorsServesAgainWithNoOperator`, and the case `transport/descriptors_return_copy_stays_stopped.py`, which takes a running node's descriptors away.
The review's other two cases pass as well. In the flood, the node had at most 3,316 of 8,192 files open.
Without the fix, the test's copy never came back.

## Cost

With a limit below 8,192 open files, fewer than 1,024 nodes can be in mid-handshake at once. A copy that has opened its store again does not serve until it has met its partner.

## Attempts to break it

A reviewer who did not write the fix took both nodes' descriptors away and gave them back at random, as often as every half millisecond, for 70 s of writes, queries and backups.
The copies stopped 26 times and came back. No acknowledged write was lost, no complete answer lacked one, all 38 backups that ended were sound zip files, and no node died. No catch-up by checkpoint was forced.

One hole was found by reading. A store that could not open its `note` for lack of a descriptor took it for damaged and deleted it, and so forgot the last write that it knew of ([B5](B5-a-copy-forgets-a-version.md)).
That opening now fails, and is tried again. `NoDescriptorsTest` uses up a process's descriptors, and the note was gone before the fix.

The review's three cases passed. The project's passed three times with both nodes on one core, and twice with two busy processes there too. A shortage is known by its English words, and no locale with translated system messages was tried.
