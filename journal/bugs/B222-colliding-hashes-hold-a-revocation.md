# B222: a member's colliding token hashes held up another peer's revocation

- Status: mended
- Promises: P81, P90
- Tests: TokenLimitTest, security/colliding_hashes_hold_a_revocation.py

## How it showed

A tester of the fix for [B199](B199-flood-holds-up-a-revocation.md) gave a replica 40,000 revoked hashes with one Java hash code. After that node's next restart, another peer's revoked token worked for 5 to 11 s. This breaks P81, P90 of [the promises](../../acceptance/promises.md).

## Cause

The hashes were read from the disk into an immutable set, which probes linearly. Each later list then took quadratic time on the one thread for tokens. A primary compared its replica's list with its own in the same way.

## Fix

Both now use the JDK's hash tables with the hashes as keys, which keep colliding texts in a tree.

## Test

The tester's case, `security/colliding_hashes_hold_a_revocation.py`, now sees 0.2 s at most. `TokenLimitTest.hashesFromADiskAreKeptInASetThatCollisionsDoNotSlow` fails without the fix. The primary's comparison was found by reading, and has no test of its own.

## Cost

None.

## Attempts to break it

A tester who did not write the fix ran the case once on real nodes. With 40,000 colliding hashes, another peer's revoked token worked for 0.1 s at most, and with random ones for 0.2 s. The primary's comparison was only read.
