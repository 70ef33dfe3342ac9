# B727: a member's own table keeps another form of an accent

- Status: mended
- Promises: P163
- Tests: SlipGateTest, writes/own_table_keeps_another_form_of_accents.py

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs an unusual setting.

An own rule revokes what recall.csv names. All files of one sync write BÜGEL with the same bytes, the accent as a separate mark. The recall matches nothing, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

RowReader.java:239 normalises only the standard tables' names. The other routes and a form's parameters are not normalised at all. Do it in one place, for all.

## Fix

The file reader puts every text in NFC. Under the standard rules so does every other way in, for every table, and `names` refuses new rules in another form. A query's parameter is taken as it is; in another form it names no listed part, which is a finding. See [one gate](../one-gate.md).
