# B3158: an input under a misspelt part is lost

- Status: open
- Promises: P244, P160
- Tests: lots/input_under_a_respelt_part.py
- Kind: false-pass
- Symptom: An input under a misspelt part is lost.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** S-1 holds two lots of PIN, and the second row has `door` for DOOR. The first row matches the line, so the recalled second lot is not even "possibly affected".
- **Cause:** Nothing checks `lot_input.part`.
- **Fix:** Apply the check `assemblies` to it.
