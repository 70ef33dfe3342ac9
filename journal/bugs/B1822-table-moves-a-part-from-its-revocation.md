# B1822: the table of parts moves a part away from its revocation

- Status: mended
- Promises: P136, P160, P168
- Tests: audits/table_moves_a_part_from_its_revocation.py, RevocationNightsTest

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. It is what B1532 and B1737 leave. 500130 is revoked, and DOOR fails. The bills are synced again from the same file, after one of these changes to the table. `sync` exits with 0, and DOOR passes.

- The member's own part gains the line `500130,self,A-77`.
- A maker's number is corrected, from `500130,Alder,A-77` to `500130,Alder,B-12`.
- The part has two sources, and only one gains a line. WING still buys 500130 from the other.

With `revoked.csv` in the command, the revocation follows the part, or the command is refused.

## Cause

`SheetReader.finish` tells the node only of non-members' numbers, and `RenumberedParts.purchaseOf` passes over the member's own lines. The pairs have the buyer's number, but not the maker's earlier one, under which the revocation is stored. `refuseMissedRevocations` is silent while any bill uses the revoked number.

## Fix

`LeftBehindRevocationCheck` judges bills that are read with a table of parts, and each stored revocation that the upload does not give again. It refuses if the table's number for that part gains a place in the bills, or if the revoked number loses a place while any other gains one. The pairs now cover the member's own parts and assemblies too.
With the revocations in the same command, they follow the table, and no option is needed.

It costs that file on a night when a revoked part is truly replaced. A table that loses all its rows is B1932. Bills that are read with no table are not judged, since those are the very rows of a replacement.
