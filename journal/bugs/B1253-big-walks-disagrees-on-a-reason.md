# B1253: `big-walks` disagrees with the reason for a finding

- Status: open
- Promises: P15, P72
- Tests: none
- Kind: answer
- Symptom: The promise check's `big-walks` calls the status `expired on …` of a few findings wrong. Its model may be out of date, and CI does not run it.

## How it showed

CI found it at bcbc7313, in one run of `acceptance/promise-check/check.py big-walks --seconds 0 --seed 930012`. It counted 12 false rows and 12 wrong reasons. Those that it printed were of two parts, both told as expired.
The gate also refused that scenario's writes, for a revocation that a certifier's rule escapes, so the run got stuck.

## Cause

Not traced. `big_oracle.py` has not been changed since the fix of B711, by which a lifted revocation is not given as the status. The scenario's writes also need to pass the gate.
