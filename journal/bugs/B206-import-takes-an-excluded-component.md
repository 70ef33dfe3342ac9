# B206: `import` took a component with `scope: excluded` for a part

- Status: mended
- Promises: P72, P75, P99
- Tests: MisreadDocumentTest

## How it showed

A tester who attacked the fixes of `import` and `verify` found it on real nodes. A product whose only component was an excluded test jig passed `upstream`, and `quantities` counted the jig. This breaks P72, P75, P99 of [the promises](../../acceptance/promises.md).

## Cause

`scope` was never read.

## Fix

An excluded component, and all that is nested in it, is no part, as a service is not. Its presence in `dependencies` never makes a part raw.

## Test

`MisreadDocumentTest.anExcludedComponentIsNoPart` and `norIsOneInXml` fail without the fix. The tester's script passes.

## Cost

None.

## A bug that the fix brought

A tester who did not write the fix saw a required part vanish from an audit, since its one listing was nested in an excluded jig. A part's dependency on such a component is now refused, and so is a scope that CycloneDX does not define. `butWhatAPartNeedsIsNotLeftOutWithIt` failed first, and the tester's script passes.
## Attempts to break it

A tester who did not write the fix saw a product with only an excluded component reported as having no bill. A part that only an excluded one depends on, and that is listed beside it, stayed in the product.
**The fix drops a real part** if its one listing is nested in an excluded component, even if it has `scope: required` and the product itself depends on it. In both of two runs the import exited with 0 and no note, and the audit passed without a non-member's part. Listed beside the excluded component, that part was reported.
A component with the misspelt `scope: Excluded` is still taken for a part.
