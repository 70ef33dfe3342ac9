# B3261: UTF-8 labelled `charset=ISO-8859-1` is saved garbled, and a screen passes

- Status: open
- Promises: P157, P246
- Tests: contracts/utf8_under_a_one_byte_charset_passes_a_screen.py
- Kind: false-pass
- Symptom: UTF-8 labelled `charset=ISO-8859-1` is saved garbled, and a screen passes.

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: `POST /facts/restricted` stores `TÃ¼rkiye`. Some HTTP libraries label all text so.
- Cause: `TextBody` is new, and lacks the guard of B667, which `/files` has. Fix: share it.
