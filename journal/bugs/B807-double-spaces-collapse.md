# B807: two spaces in a part's number are shown as one

- Status: open
- Promises: P102, P215
- Tests: clients/double_spaces_collapse.py
- Kind: answer
- Symptom: Two spaces in a part's number are shown as one.

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

A certified part has two spaces between `PIN` and `8`. The tree, the green banner and the report all show `PIN 8`, which is another part. Shown in 3 of 3 runs; the control passes.

## Cause

console/ui/text.js:3 spells out only a space at either end, and HTML collapses the others. Only the table's cells have `white-space: pre`. ReportPage.java:49 lacks it too. Use `pre-wrap` wherever a fact is shown.
