# B213: a token was lost if the replica's disk went back while the primary moved

- Status: mended
- Promises: P81
- Tests: KeyringsTest, operator/moved_primary_and_old_data_lose_a_token.py

## How it showed

The author of the second fix for [B172](B172-old-machine-undoes-a-revocation.md) found it by reading, and then on real nodes. A token is made, the primary moves, and the replica's `data/` goes back to before the token. The former primary runs and has the token, but it gets 401. This breaks P81 of [the promises](../../acceptance/promises.md).

## Cause

A former primary told its successor only which tokens were revoked. The live ones came from the replica alone.

## Fix

Its answer now has its whole list, signed. It gives that only to the primary of a placement that it has checked against the owner that it knows, so an administrator can't get it.
The new primary takes it once, in its takeover, and only if the replica has a list by the same key. That shows that the former primary had itself taken over.

## Test

`KeyringsTest.aFormerPrimaryHandsOverTheTokensThatTheReplicasOldDiskLacks` and `operator/moved_primary_and_old_data_lose_a_token.py` fail without the fix.

## Cost

**Wire:** a part of version 15. Until its successor has taken over, a former primary that is still a member can add tokens without the replica's help. Its host has had an owner's token all along ([B73](B73-former-primary-makes-an-owners-token.md)).
A former primary that does not know a new owner's key gives only its revocations, as before.

## Attempts to break it

A tester made a token, and turned back the survivor's `data/` on real nodes while the primary moved back to an earlier node, swapped roles, changed its key, or left in favour of its replica. The token worked each time.
It was lost once when the primary was removed with its peer and the peer came back on the replica's old `data/`, which is a form of [B214](B214-replaced-primary-and-old-disk-lose-a-token.md).
