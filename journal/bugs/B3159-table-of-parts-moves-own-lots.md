# B3159: a table of parts moves your own lots to a member's number

- Status: mended
- Promises: P168, P244
- Tests: lots/table_of_parts_moves_own_lots.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme makes 500120, and also buys it as rivet-co's PIN. Its own lot B-1 was cut from a recalled bar. That row is stored under `PIN`, while S-1's input stays `500120`.
- **Cause:** `SheetReader.finish` renames `madePart` with `tables.number`. `part`, `raw` and `shipment` use `ownNumber`.
- **Fix:** Use `ownNumber`. The check of B3157 would catch what is left.

## How it was mended

`SheetReader` numbers the made part with `ownNumber`, as it does the lists and the shipments.
