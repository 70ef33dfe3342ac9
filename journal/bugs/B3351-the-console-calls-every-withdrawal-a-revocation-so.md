# B3351: the console calls every withdrawal a revocation, so users delete live notices

- Status: mended
- Promises: P253
- Tests: ConsoleUploadIT, UnreadRowsTest

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: In Upload's default mode, try a file that has only the new rows of `shipment`, `lot_input`, `notice` or `restricted`.
- Expected: "This would delete 2 shipments. To keep them, choose Load".
- Got: "A revocation would be lifted". Following its ticks deleted seven live notices. See `failure()` in upload/view.js.

## How it was mended

`DroppedRowCheck` says how many rows of which table would go, shows the first three to an owner, and says how to keep them. The console names no kind of row, and offers the mode Load first. A loader's token is shown no stored values.
