# B31: `expiring` passes a part that `upstream` fails a week later

- Status: mended
- Promises: P74
- Tests: FormsTest, FormsModelTest

## How it showed

A part's long certificate was to a standard that the auditor accepts and its maker does not. `expiring` was empty for 90 days, and `upstream` failed the part after 7.

## Cause

The last day was worked out from the origin's standards alone, but a pass also needs the maker's own judgement.

## Fix

The form fetches each maker's `accepted`, and takes the earlier of the two last days. A part is a finding if that list did not all come. A maker's own added rules, such as a recall from a future day, are still not foreseen.

## Test

`FormsTest.aPartExpiresWhenItsMakerOrItsAuditorCeasesToAcceptIt` saw no row without the fix. `FormsModelTest` compares the form with the model's audit on each of the coming days. The case `expiring_misses_a_part.py` passes unchanged.

## Cost

Two calls for each maker. A maker that does not export `accepted` makes `expiring` incomplete.

## Attempts to break it

A reviewer who did not write the fix had a supplier's rules hide an expiring part, on real nodes, and got a finding. An honest maker's added rules that recall a part, or cease to accept a standard, from a future day
were not foreseen, as the Fix says: that would take one query for each coming day. The form promises what runs out, so docs/standard-rules.md now says this too, and the console's words for an empty answer speak of certificates.
