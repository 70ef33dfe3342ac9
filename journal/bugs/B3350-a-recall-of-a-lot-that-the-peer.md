# B3350: a recall of a lot that the peer has never recorded passes

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: Ship PLACARD `SN-0042`, and recall that lot. Ask for `SN-42` or `SN0042`.
- Expected: A lot that the peer has never recorded, of a part whose lots it does record, does not pass.
- Got: Green, and "all their contents are known". `peerlog recalls` says "passed" too.

## How it was mended

`form__is_unrecorded` makes the start an `unknown` row, if the peer has shipments or inputs of that part but none of that lot. See [the design](../what-a-recall-reads.md), which also has the cost.
