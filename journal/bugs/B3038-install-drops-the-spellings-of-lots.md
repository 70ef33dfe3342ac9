# B3038: an install that completes the tables for recalls does not save the lots' spellings

- Status: mended
- Promises: P244, P248
- Tests: SpellingsTest, operator/install_drops_the_spellings_of_lots.py

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps.** Install the standard rules without `.decl declaration`. Load `lot_input` with one input under `SN-1` and another under `sn-1`, and a notice for the second. Install the whole standard rules. Ask `recalls PIN SN-1`.
- **Result.** It is complete, with no finding. If the lot is written `sn-1` throughout, it is `possibly affected` where it is `affected`.
- **Cause.** `TraceChecks.checkRows` sees that the tables are new (`isFirst`), and puts the spelling of every stored lot into `write.history`. But `GatedWrites.Install.toWrite` returns only the rules, so those rows are dropped.
  The same code fails in another way at a peer of 0.3.0 that has a `lot_input` of its own, with the standard columns and a lot in small letters. There `rules install --discard-own-rules --widen` of the standard rules is refused with "there is no relation called lot_spelling".
- **Fix.** That of B3030. Otherwise keep the spellings whenever `lot_input` and `lot_spelling` are declared, and refuse an install that would need new ones.
- **Seen:** 2 of 2 runs of the case, and once each for the two variants. The control passes.

## How it was mended

The store now indexes a lot's folded key itself (`Spellings`), in the write that saves the fact, and makes that index anew at a start if another release has written since. No answer reads the spellings in `lot_spelling`. See [the design](../what-a-recall-reads.md), which also has the cost.
