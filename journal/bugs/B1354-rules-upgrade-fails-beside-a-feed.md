# B1354: `rules upgrade` fails beside a steady feed

- Status: open
- Promises: P105
- Tests: operations/rules_upgrade_fails_beside_a_feed.py
- Kind: operations
- Symptom: `peerlog rules upgrade` fails with a conflict at a peer whose facts are written many times a second.
- Workaround: Pause the writes for a moment.

## How it showed

An independent test of the operator's tools found it at cc548139.

Facts are written some thirty times a second. The command gets 409 ten times, and exits with 1.

## Cause

To undo no other change of the rules, it installs only on top of the version that it read. Every write of facts ends that version too.

## Why it is open

It needs a new condition of `PUT /rules`, that the rules and not the version are as they were read. More tries would only move the threshold.
