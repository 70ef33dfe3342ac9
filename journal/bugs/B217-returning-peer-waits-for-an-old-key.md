# B217: a removed peer that comes back waits for keys that left it long before

- Status: mended
- Promises: P38, P47
- Tests: MovesTest, MoveRulesTest, operator/returning_peer_waits_for_an_old_key.py, operator/returning_peer_waits_for_an_earlier_node.py, operator/peer_that_returns_twice_waits_again.py

## How it showed

A tester who attacked the fixes of B174 and B211 found it on real nodes, with no fault. A peer that had once moved, or whose node had changed its key, was removed and admitted again. It answered 503 for as long as the tester waited. Nothing is lost. This breaks P38, P47 of [the promises](../../acceptance/promises.md).

## Cause

A returning copy began a new record, and waited for every former copy that had never been signed off, even one that had been settled long before the removal. Since B211 only the last two keys count as removed with their peer, so an earlier one could not end the wait.

## Fix

The new record takes over the time at which the old one was last settled (`Holders.inferred`). The copy waits for those that left later, and for all that the old record still has. No further key is believed.

That rests on when the placement says that each node left. A restored owner's folder may not know that a node has held the peer again, and a copy that was off would then not wait for it. So the authority refuses such a placement for a returning peer, unless it says `--former-is-off` (`MoveRules.checkLeavingsAreCurrent`).

By the code, the owner must still sign if an earlier key is out of the directory, and no returning copy had settled with it: when the peer was removed in the middle of a move, or begins afresh on two new nodes. The first shows on real nodes, and is [B221](B221-peer-removed-in-mid-move-waits.md). The second was not run. Nothing tells such a key from a stolen one, as in [B212](B212-replacement-beside-a-restart-waits.md).

## Test

`HoldersTest.aPeerThatComesBackDoesNotWaitForACopyThatWasSettledBeforeItsRemoval` fails without the fix, and the three tests after it hold the waits that must stay. `MoveRulesTest.norCanItBringAPeerBackWithAnEarlierLeavingOfSuchANode` fails without the authority's check.
`operator/returning_peer_waits_for_an_old_key.py` and `operator/returning_peer_waits_for_an_earlier_node.py` are the tester's cases, and `operator/peer_that_returns_twice_waits_again.py` follows the tester's notes.

## Cost

The authority's new refusal. No format changes.

## Attempts to break it

A tester who did not write the fix tried returns on real nodes after moves, replacements, swaps and earlier returns, with restarted, emptied, old and restored survivors. No loss came from the carried time. The attempts found [B223](B223-return-with-a-new-key-waits.md) and [B225](B225-returning-peer-forgets-its-past.md), which by the code are older than this fix.
One random walk needed `--former-is-off` after a whole old folder had met its partner, and that was not isolated. The authority's new refusal was only read.
