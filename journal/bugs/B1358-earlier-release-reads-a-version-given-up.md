# B1358: a node of 0.2.0 answers at a version that was given up

- Status: mended
- Promises: P7, P21, P45
- Tests: RetentionTest, operations/release_0_2_0_reads_a_version_given_up.py

## How it showed

An independent test of the operator's tools found it at cc548139.

A recorded run of restores and rolling upgrades met it. A backup is restored, and the owner signs for the later writes. The replica is taken back to 0.2.0, where a lost version gives another complete answer. The primary says `version_gone`.

## Cause

A skipped number is an empty entry that only its epoch tells apart, and 0.2.0 does not look at that. By itself, 0.2.0 uses such numbers again.

## Fix

0.2.0 does say `version_gone` of a version whose rules it can't read. So [a skip](../skipped-versions.md) now saves such rules for the numbers that it passes, and the real ones again at its end. That needs no new format.

If an order to forget names a skipped number, a copy of 0.2.0 obeys it, but can't sweep its disk until it is upgraded or a later version is named.
