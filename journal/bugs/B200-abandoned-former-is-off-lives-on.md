# B200: a `--former-is-off` that was never in force counted in a later move

- Status: mended
- Promises: P14
- Tests: MoveRulesTest, JoiningTest, operator/abandoned_former_is_off_lives_on.py

## How it showed

A tester found it on real nodes. The owner signed a move with the flag while the replica was dead, and gave the move up when that node was mended. Later the node was cut off, and the owner signed the move without the flag. A write was acknowledged, and the node then gave a complete answer without it. This breaks P14.

## Cause

An owner's folder repeats its marks in every later placement. The authority believed any signature that was later than the placement in force, though it had never been in force itself.

## Fix

Only a placement that itself says the word may call a node off that may be serving, or leave such a node out when a removed peer comes back. The authority refuses any other, and says what to sign instead.

## Test

`MoveRulesTest.aSignatureThatWasNeverInForceDoesNotCountInALaterMove`, `norForANodeThatHadLeftBeforeAndMayNotHaveHeard` and `JoiningTest.norOnTheStrengthOfASignatureThatWasNeverInForce` fail without the fix. `operator/abandoned_former_is_off_lives_on.py` is the tester's case, which now follows the refusal's advice.
`JoiningTest.theDirectorySaysWhichFormerCopiesTheOwnerHasSignedOff` relied on the bug. It now expects the refusal, puts the signature in force, and keeps its assertions.

## Cost

An owner whose flagged placement was refused or given up must say the flag again, or sign once more. A removed peer whose owner's folder had once forgotten a node needs the flag whenever it comes back.

## Attempts to break it

A tester signed a move with the flag and gave it up, signed for the present two nodes, and then moved the replica without the flag while it was paused. No write was acknowledged in 15 s, and one was after the node resumed.
