# B820: the `sync` of the upgrade steps makes a recalled part pass

- Status: mended
- Promises: P163, P199
- Tests: OrdinaryFilesTest

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

A member has `status(P, "recalled") :- recall(P).`, and all its files spell GEHÄUSE-1 with a combining mark (NFD). 0.1.0 reports the recall. After the changelog's steps, with the same files, `audit` exits with 0, and nothing warns. Shown in 3 of 3 runs; the control passes.

## Cause

RowReader.java:239 puts names in NFC only for the standard relations (Identifiers.java:34), so `part` is respelt and `recall` is not. A new peer would meet it too, and so would constants in rules. Normalise every loaded text, or refuse text that is not NFC.

## Fix

The reader puts every text of every table in one form.
