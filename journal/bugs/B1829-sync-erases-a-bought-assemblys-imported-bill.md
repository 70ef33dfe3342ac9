# B1829: `sync` erases what a document put inside a bought assembly

- Status: mended
- Promises: P177, P175, P173
- Tests: audits/sync_erases_a_bought_assemblys_imported_bill.py, ReimportTest

## How it showed

An independent test of the feeds found it at fae2f5a7, in random series of imports and syncs. It needs plain use. The files have DOOR, with KIT from Alder, and the uncertified SEAL in KIT. DOOR's document gives the same two lines, and is imported as "1 link". The next `bom.csv` lacks both.
`sync` exits with 0, keeps DOOR's line and removes KIT's. KIT is then accepted on Alder's site certificate, and DOOR passes. If `part` does not list KIT, its line stays.

## Cause

`NewBills.isMadeHere` takes a listed part with a bill from the files for the member's own, so the document's bill of KIT is left out. `lostLines` finds nothing to object to, since the same lines are stored, and nothing records that the document gave them.

## Fix

A document is recorded as a source of each line that its bought assembly shares with the stored bill of that number. So the files can no longer remove it unasked.
