# B848: Python drops a DataFrame's index, so a certificate that is not yet issued passes

- Status: mended
- Promises: P213
- Tests: clients/frames_index_is_dropped.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

`read_csv(…, index_col="issued")`, and `sync({"certificate": frame})`. The certificate is issued next year. It is stored with no day of issue and no warning, and the part passes today. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_upload.py:57 writes only `columns`, with `index=False`. The node misses a required column, but not an optional one, such as `issued`, a unit, or one with a default in the mapping. Send the levels of a named index, or refuse the frame.

## Fix

The levels of a named index are sent as columns.
