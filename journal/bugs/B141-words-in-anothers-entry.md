# B141: a member puts its words in another's entry of `missing`

- Status: mended
- Promises: P86
- Tests: HostileMemberTest

## How it showed

It was found by reading. A member's call to a relation that an honest peer lacks gave that peer the entry "it has no relation …", with up to 256 bytes of the member's choosing. SECURITY.md says that a member can't speak in another's entry.

## Cause

The refusal repeated the name, and did not say whose it was.

## Fix

Unless the caller is the origin, the entry begins with the caller: "a call from b names a relation that it lacks: …". The name stays, since an honest caller needs it to find its mistake.

## Test

`HostileMemberTest.aRelationsNameThatAMemberMadeUpIsNotTakenForTheWordsOfThePeerThatLacksIt` failed without the fix.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix put words in names with the forms' prefixes, in a call of another arity, in a value that fails arithmetic, and in a value that names a peer.
Where the words came back, the entry named their caller, or was the entry of that unknown peer.
