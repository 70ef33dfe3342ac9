# B3564: a node of 0.4.0 takes an upgraded supplier's mark for a part, and `where-used` names products that lack the part

- Status: mended
- Promises: P45, P20
- Tests: DossierTest, operator/earlier_asker_takes_a_mark_for_a_part.py

## How it showed

An independent test of the fixes found it at 4a175c79. It comes from the fixes of B3000 to B3004.

- **Steps:** forge has the rule `source(A, P, self) :- consumable(A, P).`, by which HINGE has GREASE. acme's WING has HINGE. forge's nodes are upgraded, and acme asks at a node of 0.4.0 where RIVET is used, which is in nothing.
- **Seen:** the answer gains WING as a finding, though nobody has written. For GREASE, the row's words change too. In 2 of 2 runs. With the asker upgraded, both answers stay as they were.
  In one run with such a rule, `upstream`, `portfolio`, `products`, `portfolio-expiring`, `quantities` and `recalls` did not change.

## Cause

`AddedSources.markedRules` puts the rows `0, 0` and `0, 1` into `form__added_source`. The `where-used` of 0.4.0 takes every row of it for a source, and one that no bill shows may contain anything.
`DossierTest` was given the condition `P != 0` in the same commit, which hides these rows from it.

## How it was mended

`form__added_source` again has only rows of `source`. The kind of the rules is in a column of the sparse dossier that 0.4.0 leaves blank and does not read, so it takes no call and no test of the wire version.
`DossierTest` has lost the condition, and failed without the fix.

**Cost:** whoever may read a part's evidence learns which of three kinds its maker's rules for `source` are, even if it may not read `source`.
