# B205: `import --links` could make a part of another product raw

- Status: mended
- Promises: P72, P99
- Tests: ReimportTest

## How it showed

A tester who attacked the fixes of `import` and `verify` found it on real nodes. An import into a relation `draft` added `raw(GEAR)`, and the audit of another product, which has GEAR in `bom`, then passed. This breaks P72, P99 of [the promises](../../acceptance/promises.md).

## Cause

`raw` was written for any relation of four columns, but the guard for other products looked only in that relation.

## Fix

If the peer has `bom`, only an import into `bom` changes `raw`.

## Test

The tester's case failed before the fix, and passes. It needs a peer's rules and facts, so there is no lower level.

## Cost

None.

## Attempts to break it

A tester who did not write the fix imported into `draft`, with `--force`, a document that calls one part of another product empty and gives a bill to a raw one. Neither `raw` nor that product's audit changed.
