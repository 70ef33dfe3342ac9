# B78: `--drop-tokens` dropped nothing if the former replica was promoted

- Status: mended
- Promises: P81
- Tests: KeyringsTest, JoiningTest

## How it showed
A thief's owner's token still replaced the rules after the move.

## Cause
The option only left the former primary out of the placement, and a promoted replica had the list already.

## Fix
The placement says when tokens were last dropped. From then on both copies keep tokens in another file, and lists are signed for that time, so no earlier file or list counts. Requests under way with a dropped token end.
The authority refuses a placement that would go back on a drop.

## Test
`KeyringsTest.droppedTokensAreRefusedAtBothCopiesAndNoOldListBringsThemBack` failed with the time ignored. The case `security/drop_tokens_keeps_them` passes.

## Cost
The option now drops every token, even if the primary stays. An owner with a new folder must drop them again if the last owner ever did.

## Attempts to break it
A reviewer who did not write the fix dropped the tokens, removed the peer, and admitted it again from an owner's folder that had lost its placement. On real nodes the dropped tokens wrote again.
The authority now holds a returning peer to its last placement's drop too. `JoiningTest.aRemovedPeerDoesNotComeBackWithTokensThatWereDropped` failed without that.

A node that was away during the drop, and came back as the replica and then the primary, refused the old tokens. `KeyringsTest.droppedTokensAreRefusedAtANodeThatWasAwayWhenTheyWereDropped` now holds that.
