# B1701: a primary that goes back to a snapshot from before its upgrade refuses its own writes

- Status: open
- Promises: P38, P45
- Tests: operations/primary_goes_back_to_before_its_upgrade.py
- Kind: operations
- Symptom: If a primary's machine goes back to a snapshot with release 0.2.0, after a write under this release, it says that the replica has "no proof". The peer takes no writes.
- Workaround: Set the primary's copy aside.

## How it showed

An independent test of the fix of B605 found it at fe93e1c4. It needs an upgrade that is undone with a snapshot.

The replica goes on answering, with the write. Shown in 2 of 2 runs; the control, with no upgrade, catches up by itself.

## Cause

`EntryCodes` puts the sum in the high half of each code at once, before the upgrade is confirmed. Release 0.2.0 compares all 64 bits, and so takes those writes for another's.

## Why it is open

It is a cost of [checked rebuilds](../checked-rebuilds.md), and 0.2.0 can't be changed. This release has no new disk format, so there is no confirmation to wait for. To add one would leave every peer open to a forged rebuild until its operator acted, which is worse: here nothing is lost or wrong, and the runbook of 0.2.0 has the step.

## The attempt

A primary wrote no sum while its replica spoke only wire version 17. The case then passed, but the change was not kept:

- It mends only that case. Once both nodes are upgraded, a primary that goes back refuses its writes as before.
- The replica's host says which wire version it speaks, so it could switch the check off, and bring [B605](B605-rebuild-believes-forged-facts.md) back.

No other code can serve both releases. The 64 bits are all that a replica of 0.2.0 keeps of a write besides its facts, and a primary of 0.2.0 takes only one value of them. So the code has room for a sum or is known to 0.2.0, and not both.
The fix of B605 stays, since that bug lost data and this one does not.
