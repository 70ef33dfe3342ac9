# B227: `import` changed another product, if the imported one used to hold it

- Status: mended
- Promises: P72, P99
- Tests: ReimportTest

## How it showed

A tester of the clients found it on real nodes, in plain use. RIG's new document dropped PUMP and gave their shared KIT another bill. PUMP was never named, and its audit lost its finding. This breaks P72, P99 of [the promises](../../acceptance/promises.md).

## Cause

`OtherProducts` excuses what lies inside the imported product. It followed the stored lines to find that, even those that the import removes.

## Fix

It follows the stored lines only of assemblies that keep their bills.

## Test

The tester's case fails without the fix.

## Cost

To drop a sub-assembly and change something in it, in one import, needs `--force`.

## Attempts to break it

A tester who did not write the fix dropped a product from two levels down while changing its kit, and dropped one while calling its kit raw. Both imports were refused. An import was accepted if the other product had a document of its own in it, or stayed inside a sub-assembly or a non-member's part that was only named.
The cost also falls on a non-member's dropped assembly, although the same import would remove its bill. Before the fix, that import was accepted.
