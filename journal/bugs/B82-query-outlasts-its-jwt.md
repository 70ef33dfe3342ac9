# B82: a query outlasts its JWT

- Status: mended
- Promises: P81, P82
- Tests: FairSharesTest

## How it showed

A query gave its rows 17 s after its JWT had expired. This breaks P81, P82 of [the promises](../../acceptance/promises.md).

## Cause

`Gate` does not look at a JWT's expiry for requests that are under way.

## Fix

The check that ends a request whose token was revoked now ends one whose JWT has expired. An owner's proof had the same fault, and is checked too.

## Test

`FairSharesTest.aQueryEndsWhenItsSignedTokenExpires` failed for both without the fix. The case `security/request_outlasts_its_jwt` passes.

## Cost

A query must end within the life of its JWT.

## Attempts to break it

A reviewer who did not write the fix read it, and reran the original case. It passed. They tried no other attack.
