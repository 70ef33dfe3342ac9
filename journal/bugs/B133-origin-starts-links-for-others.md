# B133: an origin gives another peer's call the answers of any link

Status: mended

## How it showed

It was found by reading, while B68 was mended. Under `shown(classified) :- risk@b(10, R), R != recalled.`, an origin read `classified`, although that call has no such answer. This breaks P78 of [the promises](../../docs/promise-list.md).

## Cause

Once a site's call had met a path, the site started whichever links the origin named, under that call's tag. Only the origin had checked that the call leads to them.

## Fix

Only a call that answers to the origin's node gets a hint, and no other site takes one. So an origin can falsify only its own calls.

## Test

`PathPrivacyTest.anOriginCannotGiveAnotherPeersCallTheAnswersOfOtherLinks` read the secret without the fix.

## Cost

A loop whose answers a rule joins at another node than the origin's is followed hop by hop. The audits answer to the origin, and are not affected.
