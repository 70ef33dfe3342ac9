# B3404: a damaged temporary file of `POST /files` is saved as facts

- Status: mended
- Promises: P10, P1
- Tests: BlockChecksumsTest, writes/damaged_upload_file_is_saved.py

## How it showed

An independent test sent 20,000 rows to `POST /files?mode=load`, and changed one bit of the upload's temporary file before the body ended.
The reply was 200. Both copies then had a row that expires on 2036-01-01, where 2026-01-01 was sent. With no damage, all rows are right.

It takes a disk fault during the upload, and in practice a file that has left the page cache. P321 names other temporary files, and not this one.

## Cause

`UploadedFiles.open` writes each part to a plain file, and the feed's reader takes it back unchecked. The next stage's `ScratchFile` has a CRC32C for each block, but is given the damaged row.

## A possible fix

Keep a checksum of each part, or of its blocks, as it arrives. Check it in each pass that reads the part, and give 503 if it differs.

## How it was mended

`BlockChecksums` keeps a CRC32C of each 64 KiB of a part in memory, and every pass checks a block before it gives out a byte of it. Damage gives 503, and nothing is saved. The mapping file is read so too, and so is the command's copy of its standard input.
