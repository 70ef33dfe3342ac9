# B164: a member's own relation could stop a form

- Status: mended
- Promises: P75
- Tests: StandardRulesIT, LoadAndImportIT

## How it showed

A tester of the clients found it on real nodes. At a peer with a private relation called `line`, `quantities` got 400. This breaks P75 of [the promises](../../acceptance/promises.md).

## Cause

A form is a query with rules of its own, and a query's rule may not have the name of one of the peer's relations.

## Fix

A form's rule whose name is taken is renamed, with the prefix `form__` that members are told to leave alone. Elsewhere the form's text is as it was.

## Test

`StandardRulesIT.aMembersOwnRelationsMayHaveTheNamesThatTheFormsUse`.

## Cost

At such a peer, the console shows a proof's step for that rule without its phrase.

## Attempts to break it

A tester who did not write the fix gave the origin, its supplier, and then both, relations with all eleven names of the forms' rules: private, exported and derived. All 24 questions to the forms gave the same rows as before, also with `as_of` and with parts whose numbers look like rules. `/why` gave a proof for the same questions, and records passed `verify` after such relations came or went.
`import` has the same fault, which the fix does not reach: it exited with 2 at a peer with a relation called `wanted_key`.

`import` now gives its own relation the reserved prefix too. `LoadAndImportIT.aPeersOwnRelationDoesNotStopAnImport` fails without that.

A tester who did not write that repair reran the import at a peer with `wanted_key`, which passed.
