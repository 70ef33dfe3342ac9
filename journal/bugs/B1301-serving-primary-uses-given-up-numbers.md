# B1301: a primary that is serving when the owner gives writes up uses their numbers again

- Status: open
- Promises: P7, P20, P21
- Tests: caveats/serving_primary_uses_given_up_numbers.py
- Kind: answer
- Symptom: If only the replica has learnt of lost writes, and the owner gives them up while the primary runs, their numbers are used again.
- Workaround: Restart the primary before you sign.

## How it showed

An independent test of the fix of B604 found it at cc548139. It needs ordinary faults (three together).

A member reads version 2 at the replica while the primary is down. Both machines go back to snapshots, and meet before that member returns. The replica then stops, and the owner signs what the status asks. The next write is version 2, and `as_of` 2 is complete with other rows.

## Cause

Only a primary that was not serving skipped numbers.
