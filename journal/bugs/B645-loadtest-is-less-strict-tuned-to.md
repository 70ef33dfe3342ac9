# B645: `LoadTest` is less strict, and tuned to its seeds

- Status: open
- Promises: P49, P52
- Tests: none
- Kind: tests
- Symptom: `LoadTest` runs only the seeds that admission was tuned on. On others, 5 of its 46 cases failed.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Commits 0986ad71, 9dc31a51 and 0402781f. Goodput had to be 90% in each run; now only the mean must, with a floor of 85%, and a surge has none. Two bounds under loss were lowered after failing. On untuned seeds, 5 of 46 cases fail (journal/booking.md).

## Cause

The code was changed until its own seeds passed. Fix: restore the bounds, mark what fails, and add fresh seeds.

## What was mended

Each run is again held to the bounds from before those commits: on goodput, misses, bursts, floods, the liar and surges. The rows that fail are B1110 to B1112, and must still keep their floors.
No fresh seeds were added. `-Dload.seed=77001` runs those that failed.
