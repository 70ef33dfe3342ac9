# B351: `where-used` left out a product that has the part through a maker's own rules

- Status: mended
- Promises: P74
- Tests: DossierTest

## How it showed

It was found while the forms were moved to [dossiers](../dossiers.md). A maker lists its gearbox as raw, and a rule of its own for `component` or `source` puts plating into it. The wing's audit reached the plating, but `where-used` of the plating was complete and did not list the wing.

## Cause

`where-used` climbs the lines at the origin. Lines were fetched only for a part whose evidence says that it has a bill, and a rule for `source` makes no line at all.

## Fix

A dossier always has the part's lines. A maker with rules of its own for `source` gives `where-used` a sparse dossier, as does one whose `component` is narrow. For each such part the origin asks `form__added_source`, which has the rows of those own rules, and climbs them as it climbs lines.

The first fix asked only whether the sought number was among the part's sources. That missed a source whose own contents are unknown, and one whose bill has the part.
Cutting every recursive rule down to the part that it calls was tried and dropped: it would name a part that `source` hides. Such a rule is left out only if another rule gives that part.

## What is left

`portfolio` gives a finding that only a rule for `source` leads to, but says that no bill shows which products have it.

## Test

`DossierTest.whereUsedListsAProductThatOnlyAMakersOwnRuleForSourceLeadsToThePart`, `whereUsedListsAProductWithUnknownContentsBelowAMakersOwnRuleForSource`, the two `whereUsedClimbs` tests and `linesThatOnlyAMakersOwnRulesGiveLeadFromAPartToItsProducts` fail without the fix.

## Cost

None under the standard rules. A maker whose own recursive rule is not one of the usual pair, or that also narrows `component`, sends all the sources of each of its parts. That was not timed.
