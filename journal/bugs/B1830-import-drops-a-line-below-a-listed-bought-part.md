# B1830: an import drops a new line deep inside a bought assembly

- Status: mended
- Promises: P173, P178
- Tests: audits/import_drops_a_line_below_a_listed_bought_part.py, ReimportTest

## How it showed

An independent test of the feeds found it at fae2f5a7, in random series of imports and syncs. It needs plain use. The files have KIT from Alder in DOOR, and GEAR in KIT. DOOR's document agrees, and adds the uncertified SEAL to GEAR.
The import exits with 0 and saves "1 link", and DOOR passes. If `part` does not list KIT, all three lines are saved, and DOOR fails.

## Cause

As in B1829, `NewBills.isMadeHere` takes KIT for the member's own. Its bill is left out, and so are those that only it leads to. `lostLines` compares only KIT's own lines with the stored ones.

## Fix

The import follows the lines that the two bills share, and saves what is below them. If that changes a product which the documents do not describe, it needs `--force`, as any such change does.
