# B3130: the monitor's recalls and screens push the portfolio out of the kept tables

- Status: open
- Promises: P313, P234
- Tests: size/recalls_and_screens_push_the_portfolio_out.py
- Kind: overload
- Symptom: The monitor's recalls and screens push the portfolio out of the kept tables.

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Ask for the portfolio, then `recalls` and two screens, as one run of the monitor does, and then the portfolio again. Nothing is written.
- **Seen:** The second night took 67% and 74% of the first one's bytes, where under a tenth is promised. At full size, the next walk of those parts (`products`) took 293 MB, against 491 MB on the first night, and 42 MB with no other walk between.
- **Cause:** `recalls` and each topic have their own shape, so each keeps a whole copy of the graph. `Budget.kept` has room for 11 million records at 2 GiB, which is two and a half walks of the usual portfolio. `Eviction.choose` drops nights' segments at random.
- **Fix:** Keep a part's lines once for all these shapes, as `Likeness` does for `expiring`. At least, do not let a walk that does not fit evict one that does.
- **How often:** 2 of 2 runs of the case, and once at full size.
