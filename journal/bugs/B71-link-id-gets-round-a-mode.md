# B71: a link's id gets round a mode for ever

- Status: mended
- Promises: P65
- Tests: PathPrivacyTest, security/link_id_gets_round_mode.py

## How it showed

Ids that a member had kept gave it a later fact, about a part that it could neither name nor reach. This breaks P65 of [the promises](../../acceptance/promises.md).

## Cause

`SitePaths` takes any id as a start.

## Fix

A relation with a mode is on no path unless its owner opts in, as for [B70](B70-walk-dumps-keys-under-a-mode.md). Links outlast rules and settings, and are saved in `data/paths`, so each hint, each check and each reply to a mapping asks again. A start needs a check.

## Test

Two tests of `PathPrivacyTest` keep ids from a time when the relation took part, and then use them once the owner's consent has gone, or once it has a mode. Both failed without the fix. `security/link_id_gets_round_mode.py` passes, since it is given no ids.

## Cost

That of B70. A `data/paths` from before still opens, and its links of relations with modes go unused.

## Attempts to break it

A reviewer who did not write the fix **broke it** with a broker. `risk(P, R) :- risk@c(P, R).` needs no mode of its own, so it was still a link, although asking for all of it only meets the next peer's mode.
Three such brokers led to a supplier with a mode. A member that had only a broker's id had it checked, started it, and read the supplier's fact.

That is mended. Without its owner's consent, a goal is a link only if its relation, asked for whole, would give each callee all the columns that the goal gives it (`WholeCalls`). Walks and checks both ask, so an older link is of no use.
`PathPrivacyTest.aRelationThatPassesOnItsCallersKeyLendsNoIdToGetRoundTheNextPeersMode` read the fact in all four of its forms before the change: directly, through `=`, through a private helper, and beside a rule that does look its key up.

It costs speed where a recursion carries a given column along unchanged, as in `risk@b(0, recalled)`. Such a call is now followed hop by hop, even if no peer has a mode, unless the peers opt in.

Later, a tester who did not write the fix **broke it again** on real nodes. Beside its recursive rule, `risk` ended in a call to a private helper, which passed the key to a supplier's relation with a mode and computed with the answer.
A member kept the chain's ids, and after the chain's facts were removed it read the supplier's later fact, 2 of 2 times. With the helper's body written in `risk` itself, no ids were given out.
That is mended too: a helper that is given more than it would be by a whole call may make only tail calls. A fifth form of the same test failed first.

A tester who did not write the last fix reran the case with the helper, which passed. No ids were given out with two helpers in a row, an exported helper, a left-recursive one, one with held arithmetic, or one that is also called after stored facts. A relation that passes no key on still got ids.

## With tickets

[Tickets](../path-tickets.md) have replaced that fix, and its cost. A start needs a ticket. The case now is given the ids, proves that a true ticket starts its link, and reads nothing with the others. `PathPrivacyTest` tries tickets of another attempt, node and site, an expired one, and the five brokers.
