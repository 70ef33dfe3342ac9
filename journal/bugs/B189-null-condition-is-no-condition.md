# B189: `"if_version": null` was taken as no condition

- Status: mended
- Promises: P8, P94
- Tests: JsonTest

## How it showed

A reviewer suspected it from the code. A script that has failed to read the version sends `null`, and its write was then applied on top of any version, as often as it was sent. This breaks P8, P94 of [the promises](../../acceptance/promises.md).

## Cause

The reader of JSON bodies skips every field that is null.

## Fix

`POST /facts` refuses it with 400. `add` and `remove` may still be null. So may the fields of a query or a new token, whose replies show what was used.

## Test

`JsonTest.refusesAnythingButAChangeOfFacts` has that body, and failed without the fix.

## Cost

**API:** a client that writes every absent field as null must leave this one out.

## Attempts to break it

On real nodes, a tester sent the condition as null before and after the rows, twice in one body, and as a text, a boolean, a fraction, a negative number and a number beyond 64 bits. Each got 400 and saved nothing. So did a misspelt field that was null. A null `remove` was accepted.
