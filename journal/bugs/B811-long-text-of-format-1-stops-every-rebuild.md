# B811: one long text in a format-1 store stops every rebuild and restore

- Status: mended
- Promises: P4, P38, P43
- Tests: operations/long_text_of_format_1_stops_every_rebuild.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

A format-1 store has a text of 9,000 bytes. It is converted, and all seems well. One disk is then lost. That copy is never rebuilt ("the checkpoint has a fact that does not fit its relation"), so no write can remove the fact. A restored backup ends the same way, with neither copy serving. Shown in 3 of 3 runs; the control passes.

## Cause

A conversion kept long texts, and the receiver of a checkpoint refused them.

## Fix

A checkpoint may carry texts of any length that fits in a record. A conversion refuses a fact of over 2 MiB, and leaves the store as it was.
