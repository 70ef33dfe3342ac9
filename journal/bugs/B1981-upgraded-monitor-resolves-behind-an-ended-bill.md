# B1981: the upgraded monitor resolves a finding behind a bill that has ended by its date

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

An independent test of the fix of [B1843](B1843-upgraded-monitor-keeps-a-mended-finding.md) found it at 34c0b499. That fix caused it. It showed on real nodes, whose clocks were set three days ahead at the upgrade.

A member's own rule derives `bom` from lines that end on a day. LATCH's only line, for the uncertified BAD, ends between the last run of 0.2.0 and the first of this release. The digest calls BAD resolved, though nothing shows what is in LATCH. In the control, with no upgrade, BAD stays open.

## Cause

`FormerBills` asked about the version that the last run read, but on the present day. So LATCH seemed never to have had a bill.

## Fix

It asks on the day of the last run's record, also about a part that is newly bought. No format changes. If no record is left, it asks on the present day, as before.
