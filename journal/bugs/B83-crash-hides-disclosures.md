# B83: a crash loses entries of the disclosure log, and leaves no gap

Status: open

## How it showed

After four answers, each followed by a kill, the log had no entry and no gap. This breaks P92 of [the promises](../../docs/promise-list.md).

## Cause

The log is not synced, and a start can't tell that the last run ended in a crash.

## Fix

None has been made. The next thing to try: keep a marker file while the node runs, and write a gap at a start that finds it.

## Test

`acceptance/cases/run.py B83` runs `storage/crash_hides_disclosures.py`, which CI expects to fail.
