# B3169: a word for no lot is taken for a lot

- Status: open
- Promises: P157
- Tests: lots/no_lot_is_taken_for_a_lot.py
- Kind: false-pass
- Symptom: A word for no lot is taken for a lot.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: `input_lot` is `N/A`, where none was recorded. It counts as a lot, so S-1 is not "possibly affected". `0` and `False` do the same. `blank` with `defaults.input_lot = "*"` reads such a file rightly, but nothing asks for it.
- Cause: A lot that its maker has never had is taken for clean.
- Fix: Refuse the usual words for none. Better, treat a lot as `*` if its maker records that part's shipments and lacks it, which also covers a buyer's own batch numbers.
