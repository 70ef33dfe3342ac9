# B731: a loader's token reads every private fact, by dry runs

- Status: open
- Promises: P107, P92
- Tests: writes/loader_reads_private_facts.py
- Kind: security
- Symptom: A loader's token reads every private fact, by dry runs.

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

A dry run of PUT with an empty file shows ten stored rows. Send those back, and it shows the next ten. Ten requests read all 95 rows of a private price list, and the disclosure log is empty. Shown in 3 of 3 runs; the control passes. Half admitted: journal/safe-defaults.md, but not SECURITY.md.

## Cause

LoadReport.java:43 gives `sample_removed` to every role. Give a loader only counts, or log the rows and say so in SECURITY.md. Counts still confirm a guess.
