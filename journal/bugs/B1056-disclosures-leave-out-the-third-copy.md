# B1056: `peerlog disclosures` leaves a copy out in silence

- Status: mended
- Promises: P92
- Tests: membership/disclosures_leave_out_the_third_copy.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

An auditor reads at the second replica. The owner asks with the first two addresses, as it would with a `PEERLOG_URL` from before that replica was added. The table is empty, and the exit code is 0. Shown in 3 of 3 runs; the control passes.

## Cause

DisclosuresCommand.java:57 warns only if it was given exactly one address. Compare with `/copies`, as `status` does.

## Fix

The command compares the number of addresses with the placement, and says on standard error that it has left a copy out.
