# B3424: Python cuts a DataFrame's time to a day in a column of text, and a recall passes

- Status: mended
- Promises: P405, P213, P244
- Tests: clients/frames_time_is_cut_from_a_lot.py

## How it showed

An independent test of the clients found it at 55954b78. It needs lots or numbers that are times, which `read_sql` and `read_excel` give as such.

Smelt's file recalls the lot `2026-03-02 16:40:00` of INGOT. Acme loads `lot_input` from a frame that has this time as `input_lot`. It is saved as `2026-03-02`, with no warning, and `recalls("DOOR", "SN-1").passed` is true.
It showed in 2 of 2 runs. The control writes the same frame with `to_csv`, loads that file, and has the finding. Two times of one day, in a text column of a member's own table, were also saved as the same text.

## Cause

`cell` in `_upload.py` gives a time with no zone to `plain_text`, which drops the time of day. The client does not know the column's type. The manual allows that only where a day is read, and the node does that by itself. A time with a zone is already sent whole.

## Fix

If any time in a frame's column has a time of day, the whole column is written as `to_csv` writes it. The node drops the time where it reads a day, as it does for a file. That costs one more pass over each column. `test_loading.py` holds it too.
