# B1739: a description of two lines in capitals is taken for a stray quote

- Status: open
- Promises: P154
- Tests: audits/description_in_capitals_is_refused.py
- Kind: operations
- Symptom: product.csv is refused for a rightly quoted name whose second line is like `STEEL, PAINTED` or `A320, A321`.
- Workaround: Take the line break out.

## How it showed

An independent test of the mends to the feeds found it at fef4809f. 8402eae0 takes both files, though 0.2.0 does not. `Steel, painted` is taken.

## Cause

The mend of B1533 takes any word in capitals before a separator for a part's number, even in prose.

## Why it stays open

`DOOR,"CARGO DOOR` above `STEEL, PAINTED"` has the same shape as `DOOR,"BIG DOOR` above `HATCH, REAR"`, and `A320, A321"` as `K320, M24"`. A rule on the file alone that takes the first of each pair loses a product in the second, which is a false pass. Telling them apart needs the stored list of parts, which the reader lacks.
