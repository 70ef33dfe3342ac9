# B227: `import` changed another product, if the imported one used to hold it

Status: mended

## How it showed

A tester of the clients found it on real nodes, in plain use. RIG's new document dropped PUMP and gave their shared KIT another bill. PUMP was never named, and its audit lost its finding. This breaks P72, P99 of [the promises](../../docs/promise-list.md).

## Cause

`OtherProducts` excuses what lies inside the imported product. It followed the stored lines to find that, even those that the import removes.

## Fix

It follows the stored lines only of assemblies that keep their bills.

## Test

The tester's case fails without the fix.

## Cost

To drop a sub-assembly and change something in it, in one import, needs `--force`.
