# B3262: a quoted-printable part of `/files` is saved undecoded, and a screen passes

- Status: mended
- Promises: P157, P301
- Tests: FileUploadTest, contracts/quoted_printable_part_passes_a_screen.py

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The cause and the suggested fix come from reading the code.

- Cause: `UploadedFiles.receive` reads only `Content-Disposition`. It also ignores a part's `charset` and `Content-Range`. Fix: judge parts by `RequestHeaders`, and give 415 for an encoding (RFC 7578, 4.7).

## How it was mended

`BodyHeaders` judges each part's headers as it does a request's, and gives 415 for a `Content-Transfer-Encoding`. A part whose `charset` would give another text than the mapping's encoding is refused.
