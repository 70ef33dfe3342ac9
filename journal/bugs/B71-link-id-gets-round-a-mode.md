# B71: a link's id gets round a mode for ever

Status: mended

## How it showed

Ids that a member had kept gave it a later fact, about a part that it could neither name nor reach. This breaks P65 of [the promises](../../docs/promise-list.md).

## Cause

`SitePaths` takes any id as a start.

## Fix

A relation with a mode is on no path unless its owner opts in, as for [B70](B70-walk-dumps-keys-under-a-mode.md). Links outlast rules and settings, and are saved in `data/paths`, so each hint, each check and each reply to a mapping asks again. A start needs a check.

## Test

Two tests of `PathPrivacyTest` keep ids from a time when the relation took part, and then use them once the owner's consent has gone, or once it has a mode. Both failed without the fix. `security/link_id_gets_round_mode.py` passes, since it is given no ids.

## Cost

That of B70. A `data/paths` from before still opens, and its links of relations with modes go unused.
