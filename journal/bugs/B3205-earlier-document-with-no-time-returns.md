# B3205: an earlier document comes back if its time can't be read

- Status: mended
- Promises: P175
- Tests: SetbacksTest, files/earlier_document_with_no_time_returns.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: import a document whose time is `01/03/2026 08:00`, then a later one that adds an expired pin, then the first file again. It is taken, with no word of its time, and DOOR passes.
- Cause: `Document` takes such a time for none, and `Edition.isOlderThan` takes no time for "not older".
- Fix: need `--force` for a document with no age over one that has an age. Keep the digests of a product's last documents too, which catches a file that returns.

## How it was mended

A document with no time and no later version needs `--force` over one that had a time. `FormerDocuments` keeps the digests of a product's last 64 such documents in `imported`, so a file that returns needs it too. The command names a file that has no serial number by its checksum.
