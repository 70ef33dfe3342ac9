# B3352: a recall of a supplier's part names the asker as its maker

- Status: open
- Promises: P244
- Tests: none
- Kind: answer
- Symptom: A recall of a supplier's part names the asker as its maker.

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Ask for a recall of a supplier's part and lot, copied from its notice.
- Expected: That it is not one of your parts, or your lots that hold it.
- Got: One finding, with yourself as maker, and "no bill of materials". So it is on the command line.
