# B1954: a finding that is mended as the monitor is upgraded can stay open beside a lasting doubt

- Status: open
- Promises: P112
- Tests: MonitorTest
- Kind: answer
- Symptom: If a part with a finding leaves a product between the last run of the monitor of 0.2.0 and the first of this release, it can stay open, as out of sight. That takes another part of the product whose bill loops or whose maker gives no evidence, or one with no bill if that last run was not complete.
- Workaround: Change no bill between those two runs. Otherwise begin with a new folder.

## How it showed

It is what the fix of [B1843](B1843-upgraded-monitor-keeps-a-mended-finding.md) leaves. The test has the loop, and a state that is put in format 1.

## Cause

That format has no reasons, so the monitor can't tell an old doubt from one that arose that night.

## Why it is open

A maker can say that a part had no bill, but not that a loop or its silence hid the same parts before. The saved status names only the first fault. To guess would resolve a finding that is only out of sight.
