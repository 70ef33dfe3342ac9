# B1843: a finding that is mended as the monitor is upgraded stays open

- Status: mended
- Promises: P112
- Tests: operations/upgraded_monitor_keeps_a_mended_finding.py, MonitorTest

## How it showed

An independent test of the upgrade from 0.2.0 found it at fae2f5a7. It needs plain use.

DOOR has the uncertified BAD, and MYSTERY, which has never had a bill. After the upgrade, BAD is replaced. Each digest says that BAD may be behind MYSTERY, and counts it. In the control, with no upgrade, BAD is resolved.

## Cause

A state of format 1 has no reasons. So `Comparison.unknownSince` takes every member's part with unknown contents for one that lost its bill in this run, though the saved status says that it had none before.
It errs on the safe side.

## Fix

The monitor asks the maker whether the part had a bill at the version that the last run read, as it does for a part that is newly bought. If it had none, nothing was found inside it.
The bill still counts as lost if that run was incomplete or left no record, or if the maker can't say. The saved status would not have done, since it names only the first fault, which is often "no certificate".

It costs one query for each maker and hundred such parts, once. [B1954](B1954-upgraded-monitor-beside-a-lasting-doubt.md) has what is left.
