# B924: `import` takes quadratic time if a document's topmost components depend on each other

- Status: open
- Promises: P173
- Tests: stress/import_with_a_loop_at_the_top_is_quadratic.py
- Kind: crash
- Symptom: `import` takes quadratic time if a document's topmost components depend on each other.

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

A CycloneDX document has a chain of 30,000 dependencies, and none from its product. It takes a few seconds. With one more link, from the second component back to the first, the command has not ended after 30 s. Shown in 3 of 3 runs; the control passes.

## Cause

PartGraph.java:67 searches all that is below each unreached component, to see whether it is on a loop. Find the strongly connected components once.
