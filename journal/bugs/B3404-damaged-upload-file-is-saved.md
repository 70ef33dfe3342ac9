# B3404: a damaged temporary file of `POST /files` is saved as facts

- Status: open
- Promises: P10, P1
- Tests: writes/damaged_upload_file_is_saved.py
- Kind: loss
- Symptom: If the primary's disk changes a bit of a file that was sent to `POST /files`, before the node has read it back, the upload gets 200, and both copies keep the changed row in place of the one that was sent.
- Workaround: Use `peerlog sync` or `POST /load`, whose temporary file has checksums.

## How it showed

An independent test sent 20,000 rows to `POST /files?mode=load`, and changed one bit of the upload's temporary file before the body ended.
The reply was 200. Both copies then had a row that expires on 2036-01-01, where 2026-01-01 was sent. With no damage, all rows are right.

It takes a disk fault during the upload, and in practice a file that has left the page cache. P321 names other temporary files, and not this one.

## Cause

`UploadedFiles.open` writes each part to a plain file, and the feed's reader takes it back unchecked. The next stage's `ScratchFile` has a CRC32C for each block, but is given the damaged row.

## A possible fix

Keep a checksum of each part, or of its blocks, as it arrives. Check it in each pass that reads the part, and give 503 if it differs.
