# B3065: a restricted country in capitals passes

- Status: mended
- Promises: P248
- Tests: WorldTracesTest, clients/restricted_value_in_capitals_passes.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Restrict `Weißrussland` and `Türkiye`. A maker declares `WEISSRUSSLAND` and `TÜRKİYE`. The screen passes.
- **Cause:** `Functions.UPPER` maps one code point at a time, and is the key in `TraceRules`.
- **Fix:** a key function with full case folding, which also takes the four forms of I as one. `lot_spelling` has to be made again then.

## How it was mended

Lots, topics and values are now compared by `Folding.keyOf`, at the maker and at the origin. See [the design](../what-a-recall-reads.md), which also has the cost.
