# B3354: a misspelt part in a shipment or an input is taken in silence

- Status: open
- Promises: P160
- Tests: none
- Kind: false-pass
- Symptom: A misspelt part in a shipment or an input is taken in silence.

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Upload a shipment of `CARGO-HOK`, or an input `BEARING-1`, both misspelt.
- Expected: A refusal, as for a bill.
- Got: The dry run passes in silence. See B3158.
