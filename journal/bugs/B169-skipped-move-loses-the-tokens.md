# B169: a move of the primary that never reached the nodes made the next one lose every token

- Status: mended
- Promises: P47, P81
- Tests: JoiningTest

## How it showed
A tester of the operator's tools found it. A move of the primary was admitted, but its directory was installed nowhere. The next move was accepted with no warning, and its primary refused every token.

## Cause
`owner place` asks the replica whether its primary has taken the tokens over, and this replica had not heard of that primary.

## Fix
The placement already says under which placement the replica was seen to be complete. If that is from before the last primary's term, the authority refuses it unless the owner says `--trust-earlier-primaries` or `--drop-tokens`.
A tester then found that a second placement with `--former-is-off` alone drops the first word, so the refusals and the guide name both flags.
`owner place` can't judge that, since it does not know whether its last placement was ever admitted.

## Test
`JoiningTest.aPrimaryThatTheReplicaNeverMetIsReplacedOnlyWithAWordOnTheTokens` failed first.

## Cost
An owner who signs for a second new primary before the first has met the replica must sign again. If the replica could not be asked at all, the new primary still says only in its log why it has no tokens.

## Attempts to break it
A tester who did not write the fix repeated the skipped move on real nodes, and the authority refused the next placement. With `--trust-earlier-primaries`, the new primary asked for `--former-is-off`. With both flags it took the tokens over. With only the second it refused live tokens, until the owner signed the first again.
