# B3030: lots that are loaded while the primary is back on 0.3.0 are missed by every later recall

- Status: mended
- Promises: P244, P248, P45, P394
- Tests: SpellingsTest, operator/lots_loaded_while_back_are_not_recalled.py

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps.** A supplier upgrades, and runs `rules upgrade`. It takes its primary back to 0.3.0, which the manual allows until step 7. The nightly `sync` adds `PIN,L-7a,BAR,forge,H-2` to a lot that was written `L-7A` before, and a new lot `l-8b`. The primary is upgraded again, and the same file is synced again. A notice names `H-2`.
- **Result.** At the customer, `peerlog recalls DOOR SN-1` is complete, says "passed" and exits with 0, though that door contains `H-2`. The door with `l-8b`, which is spelt alike everywhere, is only `possibly affected`. Both nodes then run 0.4.0, and `peerlog status` says that all is well.
- **Cause.** `form__recorded` in `TraceRules` finds a lot that is not in capitals only through `lot_spelling`. `TraceChecks.checkRows` fills that table from the rows that a write adds. Release 0.3.0 takes the rows, since the rules declare the table, and writes no spellings. A later sync of the same file adds nothing, so they never come.
- **Fix.** Do not let an answer rest on a table that only the write path of one release keeps. Have the store index `upper(trim(lot))`. Or note up to which version the spellings are whole, and have a primary of this release mend them, with the lots `unknown` until it has.
- **Seen:** 2 of 2 runs. The control passes.

## How it was mended

The store now indexes a lot's folded key itself (`Spellings`), in the write that saves the fact, and makes that index anew at a start if another release has written since. No answer reads the spellings in `lot_spelling`. The case now goes back to 0.4.0, which keeps no such index. See [the design](../what-a-recall-reads.md), which also has the cost.
