# B3530: a backup whose copy stops serving just after its checkpoint is labelled version 0

- Status: mended
- Promises: P43
- Tests: InterruptedBackupTest

## How it showed

An independent test suspected it from reading the code. A unit test that stops a copy just after its checkpoint got a backup of version 1 with the label 0. It was not shown on real nodes.

## Cause

The label says how much of the log was on both disks, and a restore goes by it. `HostedCopy.backUp` took that from the status after the checkpoint, and a copy that has stopped reports 0.

## Fix

Such a backup is refused with 503, as one is that begins at a copy which is not serving. It costs a retry at the other copy.
