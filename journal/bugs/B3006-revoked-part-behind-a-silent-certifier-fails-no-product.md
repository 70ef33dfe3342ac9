# B3006: a product with a revoked part is `unknown`, and not `fail`, while a certifier is down

- Status: mended
- Promises: P242
- Tests: ProductsTest, forms/revoked_part_behind_a_silent_certifier_fails_no_product.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: WING has forge's STRUT, which has mill's BAR, which is revoked. forge's certifier is down. `upstream WING` has BAR as a settled finding. `products` says `unknown` with 0 findings, and the portfolio's row for BAR has `Affected` 0.
- Cause: `Containment` climbs only the lines in dossiers. A dossier comes whole or not at all, so STRUT's lines are lost with its evidence, although the walk has followed them.
- Fix: where a part's dossier has not come, climb its record's calls, which the origin has.

## How it was mended

The origin keeps no record for a subgoal that rests on a certifier, so it had no calls to climb. Instead a maker whose evidence asks another peer now sends each line apart from the dossier too, for the forms that climb bills, and the origin uses those where no dossier follows. A sparse dossier says that there is a bill without waiting for the evidence.
Cost: such a maker's lines travel twice in a portfolio. Making its dossiers sparse would have cost three more calls for each part. The rows' kind is the maker's name, which a node of 0.4.0 passes over.
