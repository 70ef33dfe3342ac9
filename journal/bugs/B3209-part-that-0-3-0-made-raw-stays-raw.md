# B3209: a part that 0.3.0 made raw for having no dependencies stays raw

- Status: open
- Promises: P174
- Tests: files/part_that_0_3_0_made_raw_stays_raw.py
- Kind: false-pass
- Symptom: A part that 0.3.0 made raw for having no dependencies stays raw.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: import DOOR under 0.3.0, with an empty `dependsOn` for GEARBOX. Upgrade the nodes and the rules. DOOR passes, and `peerlog status` says "All is well".
- Cause: `imported` does not say which statement made a part raw. Fix: mark the rows that this release imports, and let `status` fail for any imported row of `raw` with no mark.
