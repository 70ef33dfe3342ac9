# B3602: a shipped lot becomes surely affected, and the digest says "no change"

- Status: open
- Promises: P112, P378
- Tests: clients/lot_becomes_affected_untold.py
- Kind: answer
- Symptom: A notice for one heat is widened to all. Lots that were only possibly affected are now affected, and if any other lot already was, the digest says "no change".
- Workaround: Treat each lot that a digest lists with "has lot *" as affected.

## How it showed

An independent test of the fixes found it at 2e8d5a67. The cause comes from reading the code.

- **Steps:** Notice N-1 names heat H1 of ORE. DOOR SN-1 is traced to H1, and HATCH SN-2 is not traced, so it is `possibly affected`. The maker adds the lot `*` to N-1. `peerlog recalls` now calls SN-2 `affected`. The digest is "no change". So it is when the notice is narrowed again.
- **Control:** SN-1 is not traced either. The digest has the change.
- monitor.md says that lots with `*` "may be only possibly" affected, but not that a change of that is never told. The changelog says that another status is `changed`.

## Cause

`FindingRow.merged` keeps one status for a notice, the surest, and `LotUses.of` has no status. So neither the status nor the uses differ.

## A possible fix

Put "possibly" in a use's words, so that it is told among `added_products`. The reader would then also see which customers must surely be told.
