# B164: a member's own relation could stop a form

Status: mended

## How it showed

A tester of the clients found it on real nodes. At a peer with a private relation called `line`, `quantities` got 400. This breaks P75 of [the promises](../../docs/promise-list.md).

## Cause

A form is a query with rules of its own, and a query's rule may not have the name of one of the peer's relations.

## Fix

A form's rule whose name is taken is renamed, with the prefix `form__` that members are told to leave alone. Elsewhere the form's text is as it was.

## Test

`StandardRulesIT.aMembersOwnRelationsMayHaveTheNamesThatTheFormsUse`.

## Cost

At such a peer, the console shows a proof's step for that rule without its phrase.
