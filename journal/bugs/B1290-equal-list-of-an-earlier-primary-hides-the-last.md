# B1290: a new primary took over no token if the replica's old data had the same list from an earlier primary

- Status: mended
- Promises: P81
- Tests: KeyringsTest

## How it showed

A full CI run timed out in `KeyringsTest.aReplicaWhoseDataGoesBackToAnEarlierPrimaryStillHasTheLastList`. A peer gets a second primary, which changes no token and is lost. The replica's `data/` goes back to the first primary's time. The third primary then logs "ignoring the replica's tokens, which no trusted primary signed", and never finishes its takeover. It was not tried on real nodes.

## Cause

The list in the replica's own folder stood in for the one in `data/` only if it had more tokens or revocations ([B214](B214-replaced-primary-and-old-disk-lose-a-token.md)). With the same ones, the replica offered the first primary's list, which the third does not believe.

The test showed this only now and then, since it copied `data/` while a token was being saved. If the copy came first, the old list was shorter.

## Fix

Of two lists with the same tokens and revocations, the replica prefers the present primary's, and then its predecessor's. Whom a primary believes is unchanged.

## Test

That test waits for the token to be saved, and runs with and without a further token. Without one, it fails without the fix.
