# B37: a product that is listed among its own components is imported into itself

Status: mended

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

A reviewer who did not write the fix reran the case, which passes, and read how the product's second entry is treated. No new document was tried.
