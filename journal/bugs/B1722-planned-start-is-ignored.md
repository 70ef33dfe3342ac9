# B1722: a certificate counts before its `Planned start date`

- Status: mended
- Promises: P155, P157
- Tests: audits/planned_start_is_ignored.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. `sync` exits with 0, and the part passes 30 days early. A dry run also takes a later day under `Plant valid from`, `Plant effective date`, `Planned issue date` and `Inspection certificate issued`. 8402eae0 refuses all five.
Both take one under `Renewal effective from`, and `20270208` under `Ausgestellt am`.

## Cause

The mend of B1525 added `plan` and `inspect` to `Validity.PLAN`. That matches inside words, and outranks a word of starting.

## Fix

A word of starting outranks `plan` and `inspect`. `effective` and `valid from` also outrank `renewal`, and `ausgestellt` is a word of starting.
