# B3262: a quoted-printable part of `/files` is saved undecoded, and a screen passes

- Status: open
- Promises: P157, P301
- Tests: contracts/quoted_printable_part_passes_a_screen.py
- Kind: false-pass
- Symptom: A quoted-printable part of `/files` is saved undecoded, and a screen passes.

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The cause and the suggested fix come from reading the code.

- Cause: `UploadedFiles.receive` reads only `Content-Disposition`. It also ignores a part's `charset` and `Content-Range`. Fix: judge parts by `RequestHeaders`, and give 415 for an encoding (RFC 7578, 4.7).
