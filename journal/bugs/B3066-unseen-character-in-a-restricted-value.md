# B3066: a listed value that ends in a zero-width space matches nothing

- Status: mended
- Promises: P248
- Tests: WorldTracesTest, clients/unseen_character_in_a_restricted_value.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Load `restricted` with `lead` and a U+200B. There is no warning. The screen passes, and prints "lead (1)". A declared value does the same.
- **Cause:** `TraceChecks.checkNames` applies `Identifiers.problem` to lots alone, and `trim` strips less than `Identifiers.visible`.
- **Fix:** check topics and values too, or make the key from what is visible.

## How it was mended

Lots, topics and values are now compared by `Folding.keyOf`, at the maker and at the origin. See [the design](../what-a-recall-reads.md), which also has the cost.
