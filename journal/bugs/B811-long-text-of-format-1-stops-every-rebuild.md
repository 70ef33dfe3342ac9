# B811: one long text in a format-1 store stops every rebuild and restore

- Status: open
- Promises: P4, P38, P43
- Tests: operations/long_text_of_format_1_stops_every_rebuild.py
- Kind: crash
- Symptom: One long text in a format-1 store stops every rebuild and restore.

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

A format-1 store has a text of 9,000 bytes. It is converted, and all seems well. One disk is then lost. That copy is never rebuilt ("the checkpoint has a fact that does not fit its relation"), so no write can remove the fact. A restored backup ends the same way, with neither copy serving. Shown in 3 of 3 runs; the control passes.

## Cause

FormatOne.java:79 copies facts unchecked, and IncomingRecords.java:213 refuses any over 8 KiB. Refuse the conversion, naming the fact, or let such facts travel.
