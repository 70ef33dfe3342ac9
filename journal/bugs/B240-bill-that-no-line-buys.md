# B240: `import` saved a non-member's bill that no line bought

- Status: mended
- Promises: P72, P99
- Tests: ReimportTest

## How it showed

A tester who attacked the fix of B234 found it on real nodes. The peer made a HINGE and bought one too. The bought one's bill was left out, but that of a PIN inside it was saved. The peer's own PIN later passed its audit on that bill. Since the repair of B229, the same document was also refused the second time. This breaks P72, P99 of [the promises](../../acceptance/promises.md).

## Cause

`BillOfMaterials.bills` left out one bill, and not those that only it leads to.

## Fix

It saves a non-member's bill only if a line that it saves buys that part.

## Test

The tester's case fails without the fix.

## Cost

None.

## Attempts to break it

A tester who did not write the fix imported a document with a made and a bought hinge twice. Both imports were accepted, and the pin's bill was not saved. The bill of a bought part inside an own part inside a bought one was saved.
In both runs, the unchanged document was refused once another product had brought another company's pin with a bill, although it saves nothing of its own pin. The code before the fix refused it already at its second import.

Since then `import` takes the makers of numbers from the lines that it saves, and goes by `outside` for those too. `left_out_part_blocks_an_import.py` failed before that, and passes. Nobody has attacked that change.
