# B1829: `sync` erases what a document put inside a bought assembly

- Status: open
- Promises: P177, P175, P173
- Tests: audits/sync_erases_a_bought_assemblys_imported_bill.py
- Kind: false-pass
- Symptom: When a product moves from your files to a document, the next `sync` removes the bill of a non-member's assembly in it, if `part` lists that assembly. A failing product can then pass.
- Workaround: Import the document again after that `sync`.

## How it showed

An independent test of the feeds found it at fae2f5a7, in random series of imports and syncs. It needs plain use. The files have DOOR, with KIT from Alder, and the uncertified SEAL in KIT. DOOR's document gives the same two lines, and is imported as "1 link". The next `bom.csv` lacks both.
`sync` exits with 0, keeps DOOR's line and removes KIT's. KIT is then accepted on Alder's site certificate, and DOOR passes. If `part` does not list KIT, its line stays.

## Cause

`NewBills.isMadeHere` takes a listed part with a bill from the files for the member's own, so the document's bill of KIT is left out. `lostLines` finds nothing to object to, since the same lines are stored, and nothing records that the document gave them.
