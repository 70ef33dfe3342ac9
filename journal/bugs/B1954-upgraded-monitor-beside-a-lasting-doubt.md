# B1954: a finding that is mended as the monitor is upgraded can stay open beside a lasting doubt

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

A part with a finding left a product between the last run of 0.2.0 and the first of a later release. It stayed open, as out of sight, beside a part whose bill had always looped.

It is what the fix of [B1843](B1843-upgraded-monitor-keeps-a-mended-finding.md) leaves. The test has the loop, and a state that is put in format 1.

## Cause

That format has no reasons, so the monitor can't tell an old doubt from one that arose that night.

## Fix

The monitor repeats the last complete audit, at its record's versions and date, and takes the reasons from that. This replaces B1843's question to the maker, which could tell only that a part had no bill.
A finding that only a later, incomplete audit saw counts as older than every doubt, since it may have been inside one. Where a member no longer keeps the version, the finding stays open, as before.

The saved status would not have done: it names only the first fault. Nor would the record's rows, which 0.2.0 wrote with no reasons.
