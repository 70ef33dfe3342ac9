# B1129: with any style of dates in the mapping, a local midnight in UTC is read as the day before

- Status: mended
- Promises: P157, P163
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 76f00299. `2090-04-29T22:00:00Z` is refused as ambiguous with no mapping. With `dates = "d.M.yyyy"`, which says nothing of it, it is saved as 29 April, so a certificate holds a day early. Release 0.2.0 refuses it.

## Cause

`DateStyle` took any stated style for consent to take such a day as written.

## Fix

Such a time is taken as written only by the style that the mapping states.
