# B1354: `rules upgrade` fails beside a steady feed

- Status: mended
- Promises: P105
- Tests: operations/rules_upgrade_fails_beside_a_feed.py

## How it showed

An independent test of the operator's tools found it at cc548139.

Facts are written some thirty times a second. The command gets 409 ten times, and exits with 1.

## Cause

To undo no other change of the rules, it installs only on top of the version that it read. Every write of facts ends that version too.

## Fix

`PUT /rules?if_rules=SHA256` replaces only that program, at any version, and the command uses it. The gate already makes a write conditional on the rules that it read.
A primary of 0.2.0 refuses the option, so nodes are upgraded before their rules.
