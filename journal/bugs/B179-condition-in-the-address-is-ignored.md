# B179: a write ignored `?if_version=` in its address

- Status: mended
- Promises: P8, P94
- Tests: RoutesTest

## How it showed

A tester of the clients found it on real nodes. `POST /facts?if_version=0` got 200 at version 2, and so did a CSV upload with `?dry_run=true`. This breaks P8, P94 of [the promises](../../acceptance/promises.md).

## Cause

Only `PUT /rules` looked at the parameters in its address. Since B158 that takes `?if_version=`, which invites the mistake.

## Fix

Every `POST` and `DELETE` with parameters in its address gets 400 (`ApiRoute`). That includes a query with `?as_of=`.

## Test

`RoutesTest.aConditionInTheAddressIsNeverIgnored` fails without the fix. The tester's script passes.

## Cost

A client that adds a parameter of its own to such a request is refused.

## Attempts to break it

A tester who did not write the fix sent parameters to `/facts`, with and without a last slash, and to `/tokens`, `/query`, `/why`, `/explain`, `/rules/check`, a `DELETE` of a token and a CSV upload of 27 MB. Each got 400, and the version did not change.
A semicolon or an escaped question mark gave 404. The replica's 307 kept the parameters, and `PUT /rules` refused unknown ones. A bare `?` is accepted. `GET /rules` and `GET /backup` still answer 200 to `?as_of=1`.
