# B3209: a part that 0.3.0 made raw for having no dependencies stays raw

- Status: mended
- Promises: P174
- Tests: files/part_that_0_3_0_made_raw_stays_raw.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: import DOOR under 0.3.0, with an empty `dependsOn` for GEARBOX. Upgrade the nodes and the rules. DOOR passes, and `peerlog status` says "All is well".
- Cause: `imported` does not say which statement made a part raw. Fix: mark the rows that this release imports, and let `status` fail for any imported row of `raw` with no mark.

## How it was mended

An import now marks each product whose document calls a part empty. `peerlog status` fails with `doubtful_raw` for a part that is raw only on the word of unmarked documents, until those are imported again. A document with a recorded time or version was imported by 0.4.0, and counts as marked.
The audit itself is as before: a finding there would also fail every sound part that 0.4.0 imported from a document with neither. The check reads all of `imported` once after a start, and again only when a part that it named is settled.
