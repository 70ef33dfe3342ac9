# B3130: the monitor's recalls and screens push the portfolio out of the kept tables

- Status: mended
- Promises: P313, P234
- Tests: KeptStoreTest, size/recalls_and_screens_push_the_portfolio_out.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Ask for the portfolio, then `recalls` and two screens, as one run of the monitor does, and then the portfolio again. Nothing is written.
- **Seen:** The second night took 67% and 74% of the first one's bytes, where under a tenth is promised. At full size, the next walk of those parts (`products`) took 293 MB, against 491 MB on the first night, and 42 MB with no other walk between.
- **Cause:** `recalls` and each topic have their own shape, so each keeps a whole copy of the graph. `Budget.kept` has room for 11 million records at 2 GiB, which is two and a half walks of the usual portfolio. `Eviction.choose` drops nights' segments at random.
- **Fix:** Keep a part's lines once for all these shapes, as `Likeness` does for `expiring`. At least, do not let a walk that does not fit evict one that does.
- **How often:** 2 of 2 runs of the case, and once at full size.

## How it was mended

A record has a `Tenure`. A long walk's records are `NIGHT` if they serve several shapes, as the portfolio's do, and otherwise `EXTRA`. A full store evicts the day's, then the extra ones, and only then the night's; each of the first two keeps an eighth.
`KeptStoreTest.otherLongWalksNeverPushOutANightAndKeepWhatFits` fails if extra records are kept as the night's.

**The cost:** recalls and screens share what room the portfolio leaves, so they confirm less than before. Their lines are still kept once for each shape. A portfolio is safe up to three quarters of the store, which is 8.4 million parts at a heap of 2 GiB.
Their files end in `.extra`, which 0.4.0 deletes when it starts. Those that 0.4.0 wrote count as the night's until they are evicted.
