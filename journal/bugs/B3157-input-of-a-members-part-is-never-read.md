# B3157: an input of a member's part is saved, and never read

- Status: mended
- Promises: P244, P160
- Tests: UnreadRowsTest, lots/input_of_a_members_part_is_never_read.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme gives each receipt its own batch number. It records that S-1 holds batch B-1 of rivet-co's PIN, and that B-1 is rivet-co's H-77. The notice for H-77 is missed. The same rows work for a non-member's part.
- **Cause:** The walk asks rivet-co about B-1. `BoughtPartCheck` and `AssemblyCheck` guard only `bom`, and nothing checks `lot_input.part`.
- **Fix:** Refuse a row whose `part` the peer only buys from a member, and say to write the maker's lot.

## How it was mended

`UnreadRowCheck` refuses an input of a part that the peer has only from members, and says to write the member's lot. See [the design](../unread-rows.md), which also has the cost.
