# B83: a crash loses entries of the disclosure log, and leaves no gap

- Status: mended
- Promises: P92
- Tests: DisclosureLogTest, storage/crash_hides_disclosures.py

## How it showed

After four answers, each followed by a kill, the log had no entry and no gap. This breaks P92 of [the promises](../../acceptance/promises.md).

## Cause

The log is not synced, and a start can't tell that the last run ended in a crash.

## Fix

An orderly stop that has written and synced every entry leaves the file `data/disclosures/.stopped`. A start removes it, before the node answers anything. If it is not there, every log on the node gets a gap, also that of a peer with no entries yet.
The file marks the stop and not the run, so a full disk can only add a gap, and never hide one.

## Test

Three tests in `DisclosureLogTest`: crashes, an orderly stop followed by a crash, and a stop that can't write. Without the fix no log had a gap.

## Cost

**Disk:** the new file. A folder from 534a749 that has a log lacks it, and so shows one gap at its first start. A crash leaves a gap even if nothing was lost.

## Attempts to break it

A reviewer who did not write the fix reran the original case, which passed, and read the order in which a node starts and stops: the marker is removed before any link or client is served, and written after the workers have logged. No other attack was run.

A tester killed a real node just after an answer. There was one new gap after a plain restart, after a start that got SIGTERM at once, after a start that failed on a busy port, and when a second process had been refused the folder before the kill.
An orderly stop left none, and a segment that was cut short left one. But a node that was killed and then **started on an empty disk showed no entry and no gap**, three times of three.
