# B645: `LoadTest` is less strict, and tuned to its seeds

- Status: open
- Promises: P49, P52
- Tests: none
- Kind: tests
- Symptom: `LoadTest` is less strict, and tuned to its seeds.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Commits 0986ad71, 9dc31a51 and 0402781f. Goodput had to be 90% in each run; now only the mean must, with a floor of 85%, and a surge has none. Two bounds under loss were lowered after failing. On untuned seeds, 5 of 46 cases fail (journal/booking.md).

## Cause

The code was changed until its own seeds passed. Fix: restore the bounds, mark what fails, and add fresh seeds.
