# B172: a primary whose whole folder goes back during a move of its replica undoes a revocation

Status: open

## How it showed

The author of the fix for [B154](B154-move-beside-an-old-disk.md) saw that it leaves this case. A token is revoked, the replica is moved, and the primary's whole folder goes back in time before the new replica has its list. The token then works again. It was not tried on real nodes. This breaks P81 of [the promises](../../docs/promise-list.md).

## Cause

Only the former replica still knows of the revocation, and it hands over its place in the log, but not its tokens.

## Fix

None was tried. The former replica could be asked as a former primary is ([B146](B146-replica-hides-a-revocation-from-a-new-primary.md)). But a primary does not take a replica's word for a revocation, since its host could then lock the owner out.

## Test

`KeyringsTest.norDoesAnOldMachine` is expected to fail.

## Cost

None so far.
