# B23: the replica answers at a version that the primary will not repeat

Status: mended

## How it showed

The replica gave a complete answer and died. The primary had that version on its disk, but refused it as `as_of`.

## Cause

The replica showed a version before the primary knew that it was on both disks.

## Fix

Each copy now has two versions: the newest that it knows to be on both disks, which `as_of` may name, and the one that it offers as its latest. It offers a version only once the other copy knows that it is on both. So the primary shows a write on the replica's `Confirm`, the replica on the primary's `Show`, and the client is told on `Shown`. The same holds for entries that a meeting adopts. Only reversing the order would have moved the bug to the replica.

A client that guesses a number that neither copy has offered may be answered by the replica alone. Some copy must be the first to know, so no exchange can remove that, and the version's content still never changes.

## Test

`WriteTest.whateverOneCopyAnswersDuringAWriteOrAMeetingTheOtherCanRepeatAlone`, and `Witness`, which now has every serving copy repeat the newest answer in every seed of `Simulation`. They fail if the replica shows a version on syncing it. The original case exits with 0.

## Cost

One more round trip between the copies for each group of writes, with no sync. It was not measured.
