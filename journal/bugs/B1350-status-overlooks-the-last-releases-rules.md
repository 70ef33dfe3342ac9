# B1350: `peerlog status` overlooks the standard rules of 0.2.0

- Status: open
- Promises: P202, P108
- Tests: operations/status_overlooks_the_last_releases_rules.py
- Kind: answer
- Symptom: `peerlog status` says that all is well with the standard rules of 0.2.0, under which an audit can miss a line whose day has come.

## How it showed

An independent test of the operator's tools found it at cc548139.

A peer keeps the rules of 0.2.0, as each does after an upgrade. The changelog says that its audits can miss a line until `rules upgrade` is run. But `status` exits with 0, and the node warns of nothing.

## Cause

`StandardRelease.warning` knew only the releases before that one.
