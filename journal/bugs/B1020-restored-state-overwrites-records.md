# B1020: after its state is restored, the monitor overwrites signed records and misses a finding

- Status: mended
- Promises: P112, P186
- Tests: MonitorTest

## How it showed

An independent test of the monitor found it at a82eeb51. It needs an ordinary fault.

Digest 1 tells of PIN, and digest 2 resolves it. `state.json` is then damaged. The monitor says "restore it", and the copy of the night before is put back. PIN loses its certificate again. The next run replaces `records/00002.json`, exits with 0, and sends a second digest 2 that says "no change". Shown in 3 of 3 runs; the control passes.

## Cause

`StateFolder.read` believes `made`, and `nextFile` replaces whatever has the next number, digests too. A killed run can leave files of number `made + 1`, so their presence alone proves nothing. Never replace a record or digest. Where a later digest may have been sent, refuse, or tell every finding again.

## Fix

A digest gets its numbered name only after the state that counts it is saved. So a later digest proves the state to be old, and the run is refused. A record is never replaced.

Shown by `MonitorTest.anOldStateIsRefusedAndAKilledRunsFilesAreNot`.
