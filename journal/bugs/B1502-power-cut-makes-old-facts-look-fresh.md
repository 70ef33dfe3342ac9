# B1502: a power cut just after a load dates that load at the restart

- Status: mended
- Promises: P148
- Tests: caveats/power_cut_makes_old_facts_look_fresh.py

## How it showed

An independent test of the fix of B1303 found it at 8402eae0. It needs an ordinary fault.

Cut the primary's power 3 s after a load, and start it later. Every audit there dates the facts at that start, so they look fresher by the length of the outage. The control, with a synced disk, passes.

## Cause

Until the next entry, the last write's time is only in the file `served`, which is never synced. A copy that lacks it takes the moment at which it next serves (`RocksStore.noteServed`), and its partner sends times only with entries.

## Fix

That file is synced with the note, a second after the write, which costs a busy copy one more sync a second.

A store that still opens with a write that has no time marks the time that it gives it, in the last digits, which rounding had left free. So the mark goes with every catch-up, and needs no format.
`written_at` and `feed_stopped` then take the time of the write before, if there is one. That errs towards old, until the next write. `verify` still uses the later time, so no honest record is discredited.
