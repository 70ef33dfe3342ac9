# B813: `peerlog status` says "All is well" of a member that no other links to

- Status: mended
- Promises: P108, P202
- Tests: operations/status_calls_a_cut_off_member_well.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

The authority changes its key, and x's operator misses step 2. After `authority retire` and the others' restarts, x can ask nobody, and nobody can ask x. `status` exits with 0, as it does after x is removed. Shown in 3 of 3 runs; the control passes.

## Cause

HealthRoute.java:79 looks at links only for wire versions. It does not check that the node is in the directory, that its certificate's issuer is current, or that others refuse it. No alert rule does either.

## Fix

`/health` has the problems `old_certificate`, from the start of a rotation until the new one is installed, and `removed`. Both rest on what the node has heard. For one that has missed a whole rotation, see [B1360](B1360-missed-rotation-is-called-well.md).
