# B179: a write ignored `?if_version=` in its address

Status: mended

## How it showed

A tester of the clients found it on real nodes. `POST /facts?if_version=0` got 200 at version 2, and so did a CSV upload with `?dry_run=true`. This breaks P8, P94 of [the promises](../../docs/promise-list.md).

## Cause

Only `PUT /rules` looked at the parameters in its address. Since B158 that takes `?if_version=`, which invites the mistake.

## Fix

Every `POST` and `DELETE` with parameters in its address gets 400 (`ApiRoute`). That includes a query with `?as_of=`.

## Test

`RoutesTest.aConditionInTheAddressIsNeverIgnored` fails without the fix. The tester's script passes.

## Cost

A client that adds a parameter of its own to such a request is refused.
