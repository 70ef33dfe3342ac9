# B3351: the console calls every withdrawal a revocation, so users delete live notices

- Status: open
- Promises: P253
- Tests: none
- Kind: loss
- Symptom: The console calls every withdrawal a revocation, so users delete live notices.

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: In Upload's default mode, try a file that has only the new rows of `shipment`, `lot_input`, `notice` or `restricted`.
- Expected: "This would delete 2 shipments. To keep them, choose Load".
- Got: "A revocation would be lifted". Following its ticks deleted seven live notices. See `failure()` in upload/view.js.
