# B687: a day with a time and a zone can't be loaded by any mapping

- Status: mended
- Promises: P156, P163
- Tests: files/time_with_a_zone_is_never_read.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

`2099-04-30T12:00:00Z` is refused, though loading.md says that a time of day is dropped. The message does not name the zone, and advises `dates`, which takes no pattern for it. Shown in 3 of 3 runs; the control passes.

## Cause

DateStyle.java:25 allows a zone only at midnight, on purpose. Take the day as written once the mapping gives `dates`, or add a key for the zone, and say so in the message.

## Fix

A time with a zone is dropped. Only what may be the next midnight further east, such as 23:00Z, needs `dates` in the mapping, and the message says so. See [the decision](../accounting-for-lines.md).
