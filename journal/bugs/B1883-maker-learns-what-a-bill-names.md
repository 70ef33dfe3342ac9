# B1883: a maker learns whether a number is in the asker's bills

- Status: open
- Promises: P78
- Tests: SweepTest
- Kind: security
- Symptom: When your query asks a maker about a part number, the maker learns whether one of your bills has that number from it, even if the query reads no bill. It learns no assembly or quantity.
- Workaround: None is needed towards a maker that sells you the part itself, or that your audits reach for it.

## How it showed

The fix of [B1153](B1153-wrong-bill-uses-up-the-guesses.md) admitted it. Two members send the same query about 6,000 numbers, which reads none of their facts. The maker's `peerlog status` names only the one whose bill lacks those numbers. An altered node could read the same of a single number.

## Cause

The origin marks each call whose number is in its bills, so that the maker does not count it as a guess.

## Fix

None. The maker has to treat the two kinds of number differently, or else it either denies an honest buyer or lets a sweep through, and that difference is the secret. Any audit of the assembly tells it the same.

| design | why not |
|---|---|
| Mark a call only if the query has read the origin's bills | A job that asks about each line of a wrong bill, one query at a time, would be denied for a day |
| Mark every call, until the origin has made some thousands for numbers that it does not buy | The origin would keep a second budget for each maker, a sweep would get both, and the leak would return after the first |
