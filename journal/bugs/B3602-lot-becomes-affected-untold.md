# B3602: a shipped lot becomes surely affected, and the digest says "no change"

- Status: mended
- Promises: P112, P378
- Tests: MonitoredTracesTest, clients/lot_becomes_affected_untold.py

## How it showed

An independent test of the fixes found it at 2e8d5a67. The cause comes from reading the code.

- **Steps:** Notice N-1 names heat H1 of ORE. DOOR SN-1 is traced to H1, and HATCH SN-2 is not traced, so it is `possibly affected`. The maker adds the lot `*` to N-1. `peerlog recalls` now calls SN-2 `affected`. The digest is "no change". So it is when the notice is narrowed again.
- **Control:** SN-1 is not traced either. The digest has the change.
- monitor.md says that lots with `*` "may be only possibly" affected, but not that a change of that is never told. The changelog says that another status is `changed`.

## Cause

`FindingRow.merged` keeps one status for a notice, the surest, and `LotUses.of` has no status. So neither the status nor the uses differ.

## How it was mended

A use that is only possible ends with ", possibly affected)", and gives way to the same use if that is sure. So a change either way is among `added_products`, and frees no lot. The alerts of 0.4.0 had a status each, and are migrated exactly.
`eachLotsStatusIsToldThoughAnotherWasAffectedAlready` failed without the fix.

**Cost:** a state that an unreleased build wrote in format 3 opens, and tells its possible uses once more.
