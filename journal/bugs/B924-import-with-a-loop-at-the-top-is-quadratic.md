# B924: `import` takes quadratic time if a document's topmost components depend on each other

- Status: mended
- Promises: P173
- Tests: LargeImportTest

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

A CycloneDX document has a chain of 30,000 dependencies, and none from its product. It takes a few seconds. With one more link, from the second component back to the first, the command has not ended after 30 s. Shown in 3 of 3 runs; the control passes.

## Cause

PartGraph.java:67 searches all that is below each unreached component, to see whether it is on a loop. Find the strongly connected components once.

## Fix

The strongly connected components are found once, by the code that stratifies rules.
