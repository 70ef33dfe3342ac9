# B1843: a finding that is mended as the monitor is upgraded stays open

- Status: open
- Promises: P112
- Tests: operations/upgraded_monitor_keeps_a_mended_finding.py
- Kind: answer
- Symptom: If a part with a finding leaves a product between the last run of the monitor of 0.2.0 and the first of this release, and that product has long had a part with no bill, the finding is never told as resolved. It stays open, as out of sight.
- Workaround: Run the old monitor just before the upgrade, and the new one just after. Otherwise begin with a new folder.

## How it showed

An independent test of the upgrade from 0.2.0 found it at fae2f5a7. It needs plain use.

DOOR has the uncertified BAD, and MYSTERY, which has never had a bill. After the upgrade, BAD is replaced. Each digest says that BAD may be behind MYSTERY, and counts it. In the control, with no upgrade, BAD is resolved.

## Cause

A state of format 1 has no reasons. So `Comparison.unknownSince` takes every member's part with unknown contents for one that lost its bill in this run, though the saved status says that it had none before.
It errs on the safe side. The workaround is from the code, and was not tried.
