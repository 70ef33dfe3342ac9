# B1171: the numbers above a witness's note are used again

- Status: mended
- Promises: P7, P20, P21
- Tests: LostWritesTest, caveats/numbers_above_a_witness_are_used_again.py

## How it showed

An independent test of the fix of B604 found it at f859535e. It needs an ordinary fault (at both copies).

Another member reads version 2, and the peer's own auditor reads version 5. Both machines go back to snapshots. The member shows the loss, and the owner signs. Two writes later, `as_of` 5 is complete with other rows. Shown in 2 of 2 runs; the control passes.

## Cause

A note from a witness was taken to say how far the peer had got. It says only how far the witness had read.

## Fix

A recalled note is marked, in the field for its rival, so the mark reaches the disk and the primary with no new format. If its write is given up, the log skips a million past it, which takes some seconds. If a partner has the write, nothing is skipped.
