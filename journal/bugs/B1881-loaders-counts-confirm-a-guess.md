# B1881: a load's counts tell a loader whether a guess is stored

- Status: open
- Promises: P107, P78
- Tests: NoninterferenceTest
- Kind: security
- Symptom: A loader's token can confirm guesses at private facts, many at a time, from the counts and refusals of a load or a dry run. The disclosure log shows that.
- Workaround: Guard a loader's token as you would the files that it loads.

## How it showed

SECURITY.md gave it as a caveat at fae2f5a7. The same dry run of one price gets `"added": 0` from a peer that has it, and 1 from a peer that does not.

## Cause

A reply says what the load changes, and a refusal says that it clashes with what is stored.

## Fix

None is possible beside the interface. A loader may `load`, and `load` must refuse a line of a bill that differs from a stored one only in its quantity. That alone says whether a bill has a part, and confirms a guess at its quantity.
`sync` must refuse to remove over a tenth of a relation, so a loader can also test any row against that threshold.
Hiding the counts from loaders, or refusing them dry runs, would leave both tests, and take away the check that a nightly job relies on. So each such reply is logged ([B1353](B1353-loaders-guess-is-not-logged.md), [B1880](B1880-saved-guess-is-not-logged.md)).
