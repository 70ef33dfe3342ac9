# B147: a forged checkpoint in one store keeps a node's other stores from being swept

- Status: mended
- Promises: P90
- Tests: RetentionTest

## How it showed

A reviewer installed a checkpoint with a mark of one byte. It was accepted, and that store's next sweep threw an exception. This breaks P90 of [the promises](../../acceptance/promises.md).

## Cause

Each chore of a node went through all its stores in one loop, which the first exception ended. So the stores after that one kept their old versions for ever.

## Fix

A failure ends the chore only for the store at which it happened. What else a forged checkpoint can do is [B143](B143-forged-checkpoint-kills-node.md).

## Test

`RetentionTest.aForgedCheckpointInOneStoreKeepsNoOtherFromBeingSwept` ended with `BufferUnderflowException` without the fix.

## Cost

None.
