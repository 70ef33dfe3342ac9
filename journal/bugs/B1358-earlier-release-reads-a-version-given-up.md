# B1358: a node of 0.2.0 answers at a version that was given up

- Status: open
- Promises: P7, P21, P45
- Tests: operations/release_0_2_0_reads_a_version_given_up.py
- Kind: answer
- Symptom: After an owner has given writes up, a copy that runs 0.2.0 answers `as_of` at their versions, complete and with the backup's rows.
- Workaround: Upgrade all of a peer's nodes before you restore it, and take none back afterwards.

## How it showed

An independent test of the operator's tools found it at cc548139.

A recorded run of restores and rolling upgrades met it. A backup is restored, and the owner signs for the later writes. The replica is taken back to 0.2.0, where a lost version gives another complete answer. The primary says `version_gone`.

## Cause

A skipped number is an empty entry that only its epoch tells apart, and 0.2.0 does not look at that. By itself, 0.2.0 uses such numbers again.

## Why it is open

That release can't be changed. All that it understands is an order to forget, which would also end every version that the backup has saved. A new disk format would keep it out, but members could then not go back.
