# B3564: a node of 0.4.0 takes an upgraded supplier's mark for a part, and `where-used` names products that lack the part

- Status: open
- Promises: P45, P20
- Tests: operator/earlier_asker_takes_a_mark_for_a_part.py
- Kind: answer
- Symptom: Once a supplier with a `source` rule of its own is upgraded, `where-used` at a customer on 0.4.0 says that a product "may contain" an unrelated part, since "its maker gives 0 from 0 as a source".
- Workaround: Upgrade the node that asks.

## How it showed

An independent test of the fixes found it at 4a175c79. It comes from the fixes of B3000 to B3004.

- **Steps:** forge has the rule `source(A, P, self) :- consumable(A, P).`, by which HINGE has GREASE. acme's WING has HINGE. forge's nodes are upgraded, and acme asks at a node of 0.4.0 where RIVET is used, which is in nothing.
- **Seen:** the answer gains WING as a finding, though nobody has written. For GREASE, the row's words change too. In 2 of 2 runs. With the asker upgraded, both answers stay as they were.
  In one run with such a rule, `upstream`, `portfolio`, `products`, `portfolio-expiring`, `quantities` and `recalls` did not change.

## Cause

`AddedSources.markedRules` puts the rows `0, 0` and `0, 1` into `form__added_source`. The `where-used` of 0.4.0 takes every row of it for a source, and one that no bill shows may contain anything.
`DossierTest` was given the condition `P != 0` in the same commit, which hides these rows from it.

## A possible fix

Send the marks only to an origin with wire version 20.
