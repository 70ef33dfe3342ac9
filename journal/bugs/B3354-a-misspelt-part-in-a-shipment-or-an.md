# B3354: a misspelt part in a shipment or an input is taken in silence

- Status: mended
- Promises: P160
- Tests: UnreadRowsTest

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: Upload a shipment of `CARGO-HOK`, or an input `BEARING-1`, both misspelt.
- Expected: A refusal, as for a bill.
- Got: The dry run passes in silence. See B3158.

## How it was mended

`RespeltParts` refuses a new shipment whose part is unknown and a slip from a known one, and a new input that is in no bill and a twin of a line's part. Any other unknown shipment gets a warning, since a recall finds it.
