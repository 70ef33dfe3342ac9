# B1822: the table of parts moves a part away from its revocation

- Status: open
- Promises: P136, P160, P168
- Tests: audits/table_moves_a_part_from_its_revocation.py
- Kind: false-pass
- Symptom: A revoked part passes on a site certificate, if the table of parts gives it another number and the bills are synced without `revoked.csv`.
- Workaround: Sync the revocations in the same command as the bills.

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. It is what B1532 and B1737 leave. 500130 is revoked, and DOOR fails. The bills are synced again from the same file, after one of these changes to the table. `sync` exits with 0, and DOOR passes.

- The member's own part gains the line `500130,self,A-77`.
- A maker's number is corrected, from `500130,Alder,A-77` to `500130,Alder,B-12`.
- The part has two sources, and only one gains a line. WING still buys 500130 from the other.

With `revoked.csv` in the command, the revocation follows the part, or the command is refused.

## Cause

`SheetReader.finish` tells the node only of non-members' numbers, and `RenumberedParts.purchaseOf` passes over the member's own lines. The pairs have the buyer's number, but not the maker's earlier one, under which the revocation is stored. `refuseMissedRevocations` is silent while any bill uses the revoked number.
