# B2254: a site certificate passes on its earlier line, though an equal one says that it was withdrawn

- Status: mended
- Promises: P157
- Tests: ColumnContractTest

## How it showed

An export had a line for each state of a site certificate: `Valid`, then `Withdrawn`. With `only.Status = Valid`, every part passed.

## Cause

A line too few can only add findings, unless that line takes another back.

## Fix

`ApprovalStates` refuses a site certificate or a waiver that is both taken and left out, unless `ignore` names the column. Lines that differ in a column that is read are two rows.
