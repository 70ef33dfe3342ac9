# B604: version numbers are used again, so `as_of` gives another answer

- Status: open
- Promises: P7, P20, P21
- Tests: caveats/versions_are_used_again.py
- Kind: answer
- Symptom: Version numbers are used again, so `as_of` gives another answer.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

Restore a backup as the runbook says, and write. `as_of` with a version from before the restore is complete, with other rows than it first had. Shown in 3 of 3 runs; the control passes. Admitted: runbook.

## Cause

The next version follows the store's last, though Reached.java knows a higher one. Fix: go on above the highest remembered version, and answer `version_gone` in the gap.
