# B3515: a notice is not checked against a lost line that a rule gave, or that left before the first lot

- Status: open
- Promises: P244, P245
- Tests: none
- Kind: false-pass
- Symptom: A misspelt notice for a part that has left your bills gets only a warning, and its recall passes, if your own rule gave that line, or if you had loaded no lots when it left.
- Workaround: Check the spelling of such a notice by hand.

## How it showed

It is what the fix of [B3584](B3584-notice-for-a-lost-line-is-not-checked.md) leaves, once B3580 and B3583 are mended. It comes from reading the code, and has no case.

## A possible fix

Have `BillHistory.keep` write the row that `LostLines` reads, and delete `LostLines.Keeper`.
