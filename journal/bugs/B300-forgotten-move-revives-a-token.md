# B300: a move that a restored authority has forgotten revives a token

- Status: mended
- Promises: P81
- Tests: operator/forgotten_move_revives_a_token.py, operator/forgotten_move_loses_a_write.py

## How it showed

A tester of [the roll call](../roll-call.md) found it on real nodes, and found that 8997f7a2 has it too. No write is lost.

## Cause

The restored authority takes the node that it has forgotten for one that never held the peer. `Keyrings.movesOf` and `awaitedKeys` leave such keys out, so that node is not asked for its revocations.

## Fix

[The authority refuses to sign](../stale-authority.md) when it may have forgotten a placement. That also mends the lost write of the same three accidents, which needs the forgotten node to be unlisted.

## Test

Both cases fail without the fix. In the first the folder is restored by copying. In the second it bears no sign of that, and the owner's placement gives it away.
