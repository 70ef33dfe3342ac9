# B228: What a document says is not in the product was still a part of it

- Status: mended
- Promises: P72, P75, P99
- Tests: MisreadDocumentTest, ReimportTest

## How it showed

A tester of the clients found it on real nodes, in plain use. It has two ways round the fix of B206. A component with `isExternal` was taken for a part. And a corrected document that excluded an assembly's only component left the stored line, with no note. This breaks P72, P75, P99 of [the promises](../../acceptance/promises.md).

## Cause

`isExternal` was accepted and never read. An assembly with only excluded components counts as only named, so it keeps its stored bill.

## Fix

An external component is left out like an excluded one. If a stored bill that stays has a component that the document excludes, the import is refused unless it is forced.

## Test

`MisreadDocumentTest.norIsAnExternalOne` and the tester's case fail without the fix.

## Cost

A document needs `--force` if it excludes a component that is rightly inside a sub-assembly which it only names.

## Attempts to break it

A tester who did not write the fix saw `isExternal` read rightly in XML as `true`, `1` and `false`.
**The bug still showed** in each of three runs when the stored line lay below a sub-assembly of the one that the document names. The import exited with 0, and the jig stayed in the bill. So it did, in one run each, when the jig was nested in an excluded component, and with `--with-versions` when it had only a `versionRange`.
**The fix refused honest documents.** Two that were each accepted alone were refused together, since one excluded a jig that only the other's product holds. A document that excluded one company's bolt was refused for another company's bolt in a stored bill.

## After those attempts

Exclusions are now kept for each product, and the check follows the bills down from it to any depth. `excluded_part_stays_deeper.py` failed before that, and passes.
Another tester then brought the jig in by a second file of the same import. The new bills are now checked too, and `other_file_brings_the_excluded_part.py`, which failed, passes.
Components are compared by number alone. One that is only nested in an excluded one is not taken to be absent from the rest of the product.

A second tester who did not write the fix saw the check follow stored bills down, also under rules that are not the standard ones and with `--links`, and accept honest documents there twice. It ended on a loop of 1,000 stored bills (24 s on one core) and on a bill of 30,000 lines (13 s).
**The bug still showed** in both runs when another file of the same import gave the assembly a bill with the excluded jig. The code before this repair accepted those files too.

A third tester found that this last repair let a namesake elsewhere in the product switch the check off. A stored line is now always checked, and `namesake_hides_an_exclusion.py`, which failed, passes. Nobody has attacked that change.
