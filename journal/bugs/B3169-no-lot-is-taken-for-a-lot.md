# B3169: a word for no lot is taken for a lot

- Status: mended
- Promises: P157
- Tests: UnreadRowsTest, lots/no_lot_is_taken_for_a_lot.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: `input_lot` is `N/A`, where none was recorded. It counts as a lot, so S-1 is not "possibly affected". `0` and `False` do the same. `blank` with `defaults.input_lot = "*"` reads such a file rightly, but nothing asks for it.
- Cause: A lot that its maker has never had is taken for clean.
- Fix: Refuse the usual words for none. Better, treat a lot as `*` if its maker records that part's shipments and lacks it, which also covers a buyer's own batch numbers.

## How it was mended

`FoldedNameCheck` refuses a lot that is only zeros, initials or words, and gives the lines of the mapping that read it as `*`. It has no list of words. See [the design](../unread-rows.md), which also has the cost.
