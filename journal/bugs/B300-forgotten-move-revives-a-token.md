# B300: a move that a restored authority has forgotten revives a token

- Status: open
- Promises: P81
- Tests: operator/forgotten_move_revives_a_token.py
- Kind: security
- Symptom: If the authority is restored without the latest directory, the replica is moved back to a node that was off since it left, and the primary is rebuilt from an old folder, a token that was revoked meanwhile works again.
- Workaround: Copy a running node's `directory.txt` into a restored authority's folder before any other step. Otherwise list the tokens and revoke again.

## How it showed

A tester of [the roll call](../roll-call.md) found it on real nodes, and found that 8997f7a2 has it too. No write is lost.

## Cause

The restored authority takes the node that it has forgotten for one that never held the peer. `Keyrings.movesOf` and `awaitedKeys` leave such keys out, so that node is not asked for its revocations.

## Fix

None was tried. Keeping the keys that the directory still lists, as `Moves.listedFormers` does for the roll call, should mend it. A placement that was abandoned would then make tokens wait for a spare node that is off.

## Test

`operator/forgotten_move_revives_a_token.py` is expected to fail.
