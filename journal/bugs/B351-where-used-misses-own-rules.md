# B351: `where-used` left out a product that has the part through a maker's own rules

- Status: mended
- Promises: P74
- Tests: DossierTest

## How it showed

It was found while the forms were moved to [dossiers](../dossiers.md). A maker lists its gearbox as raw, and a rule of its own for `component` or `source` puts plating into it. The wing's audit reached the plating, but `where-used` of the plating was complete and did not list the wing.

## Cause

`where-used` climbs the lines at the origin. Lines were fetched only for a part whose evidence says that it has a bill, and a rule for `source` makes no line at all.

## Fix

A dossier always has the part's lines. A maker with rules of its own for `source` gives `where-used` a sparse dossier, as does one whose `component` is narrow. For each such part the origin asks `source` whether the sought number is inside it.

## What is left

If such a rule leads to a part whose own contents are unknown, and not to the sought part, the product is not listed as one that might contain it.
`portfolio` gives a finding that only a rule for `source` leads to, but says that no bill shows which products have it.

## Test

`DossierTest.whereUsedListsAProductThatOnlyAMakersOwnRuleForSourceLeadsToThePart` and `linesThatOnlyAMakersOwnRulesGiveLeadFromAPartToItsProducts` fail without the fix.

## Cost

None under the standard rules. Below a sparse maker, `where-used` walks a second time, by tables. That was not timed.
