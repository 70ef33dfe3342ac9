# B1502: a power cut just after a load dates that load at the restart

- Status: open
- Promises: P148
- Tests: caveats/power_cut_makes_old_facts_look_fresh.py
- Kind: answer
- Symptom: If a node loses power within about half a minute of a peer's last write, `written_at` gives the time of its restart.

## How it showed

An independent test of the fix of B1303 found it at 8402eae0. It needs an ordinary fault.

Cut the primary's power 3 s after a load, and start it later. Every audit there dates the facts at that start, so they look fresher by the length of the outage. The control, with a synced disk, passes.

## Cause

Until the next entry, the last write's time is only in the file `served`, which is never synced. A copy that lacks it takes the moment at which it next serves (`RocksStore.noteServed`), and its partner sends times only with entries.
Fix: sync that file with the copy's note, a second after the write, or take the partner's time at a meeting.
