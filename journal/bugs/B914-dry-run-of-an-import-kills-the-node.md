# B914: the dry run of an import of 200 kB kills the node

- Status: mended
- Promises: P54, P67, P90
- Tests: stress/dry_run_of_an_import_kills_the_node.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs a hostile member.

A loader asks for a dry run of one assembly with 9,000 lines, whose name has 8,000 characters. Expected a report or 413. The node ends with `OutOfMemoryError` in two seconds. Shown in 3 of 3 runs; the control passes.

## Cause

ImportRoute.java:69 repeats the name in every row of the reply. Exchange.java:293 makes several whole copies of that, on the event loop, before `reply` reserves anything. Any large JSON reply does so. Charge the reply while it is written.

## Fix

Every large JSON reply is measured and charged before it is encoded, off the event loop. A dry run's rows are charged too. The case gets 413.
