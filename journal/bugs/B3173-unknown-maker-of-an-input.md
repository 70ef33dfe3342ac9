# B3173: nothing warns of an input's unknown maker

- Status: mended
- Promises: P162
- Tests: UnreadRowsTest, lots/unknown_maker_of_an_input.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A non-member leaves the bills and `outside`. Old rows of `lot_input`, which may not be dropped, still name it. The dry run and the sync say nothing, and `recalls` is then incomplete, with `unknown_peer`.
- **Cause:** `UnknownSupplierCheck` reads only `bom`.
- **Fix:** Read `lot_input.maker` too, also when `outside` loses a row.

## How it was mended

`UnknownSupplierCheck` also reads the makers of new inputs, and those of all inputs when `outside` loses a row. That is one scan of `lot_input` on such a night.
