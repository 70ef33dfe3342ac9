# B1560: a restored backup serves an unconfirmed write under an acknowledged write's number

- Status: mended
- Promises: P7, P20, P21
- Tests: RetentionTest, operations/unconfirmed_write_takes_a_used_number.py

## How it showed

An independent test of the operator's tools found it at 8402eae0.

The replica dies, write 2 gets 503, and the primary is backed up. The primary loses its disk, the peer goes on from the replica, and another write is acknowledged as version 2. Later both disks are lost, the backup is restored, and the owner signs for the place that the status prints.
Version 2 was `acknowledged`, and is now `never confirmed`, both complete. Nothing is skipped, and the peer serves at version 2. Shown in 2 of 2 runs; the control passes.

## Cause

`SkippedVersions.skipThrough` skips only numbers above the log's end. The node's note has version 2 in another epoch, and the backup's mark says that only version 1 was confirmed, so both show that the entry is not the write that had this number. It could be dropped before the skip.

## Fix

A restore now always [skips](../skipped-versions.md), and a skip also hides the numbers of the last writes that no store or note knows to have reached two disks. Their facts stay, as a write that got 503 may, and are first served under the new number.

If such a write had been confirmed after the backup, and was then followed by lost ones, its version is `version_gone` too.
