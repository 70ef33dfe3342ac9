# B3261: UTF-8 labelled `charset=ISO-8859-1` is saved garbled, and a screen passes

- Status: mended
- Promises: P157, P246
- Tests: HttpSemanticsTest, contracts/utf8_under_a_one_byte_charset_passes_a_screen.py

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: `POST /facts/restricted` stores `TÃ¼rkiye`. Some HTTP libraries label all text so.
- Cause: `TextBody` is new, and lacks the guard of B667, which `/files` has. Fix: share it.

## How it was mended

Files and bodies now go through one `Decoder`, which refuses a text that has the letters of UTF-8 under any other charset. It reads the bytes as UTF-8 beside the named charset until the first that does not fit.
