# B1702: an old signature makes a peer skip versions when it has lost nothing

- Status: mended
- Promises: P6
- Tests: caveats/old_signature_skips_versions_again.py

## How it showed

An independent test of the fix of B1570 found it at fe93e1c4. It needs an earlier restore, and then one lost disk with a restart of both nodes.

Shown in 2 of 2 runs. In the control, with no signature, the next write gets the next number.

## Cause

`Stamping.isOnOwnersWord` is true of any store without a stamp while the placement has that signature, also after the peer has gone on. `Primary.mayHaveLostVersions` now skips on that alone, if no copy is serving.

## Fix

A signature causes a skip only until the primary's node has served under that placement.
