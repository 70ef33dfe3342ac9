# B3350: a recall of a lot that the peer has never recorded passes

- Status: open
- Promises: P244
- Tests: none
- Kind: false-pass
- Symptom: A recall of a lot that the peer has never recorded passes.

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Ship PLACARD `SN-0042`, and recall that lot. Ask for `SN-42` or `SN0042`.
- Expected: A lot that the peer has never recorded, of a part whose lots it does record, does not pass.
- Got: Green, and "all their contents are known". `peerlog recalls` says "passed" too.
