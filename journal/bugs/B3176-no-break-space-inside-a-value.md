# B3176: a no-break space inside a name hides it

- Status: mended
- Promises: P246
- Tests: WorldTracesTest, lots/no_break_space_inside_a_value.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme's list has `lead monoxide` with a no-break space, as text from a web page does. It prints like the declared value, and does not match. So it is with lots.
- **Cause:** `TraceRules.keyOf` trims the ends alone.
- **Fix:** Make each run of white space one plain space in the key.

## How it was mended

Lots, topics and values are now compared by `Folding.keyOf`, at the maker and at the origin. See [the design](../what-a-recall-reads.md), which also has the cost.
