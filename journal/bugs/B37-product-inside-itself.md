# B37: a product that is listed among its own components is imported into itself

- Status: mended
- Promises: P75
- Tests: AmbiguousBillTest

## How it showed

Every total was "no total: WING contains itself".

## Cause

Each listed component that nothing depended on went into the product.

## Fix

A second entry for the product is not a line of its bill. What that entry holds is the product's bill; if the two entries give different bills, or
differ in group or version, the document is refused.

## Test

`AmbiguousBillTest.aProductAmongItsOwnComponentsIsNotInsideItself` failed for its four documents without the fix. The case passes.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix reran the case beside the fix to B30, and it no longer passes, though the product is not inside itself. Its document does not say what is in the rivet, so the total
is now "no total: at least 10, but RIVET from acme has no bill and is not raw", and the case demands 10. With the rivet stated to be empty, and nothing else changed, it passes.
