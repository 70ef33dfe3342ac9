# B1350: `peerlog status` overlooks the standard rules of 0.2.0

- Status: mended
- Promises: P202, P108
- Tests: operations/status_overlooks_the_last_releases_rules.py

## How it showed

An independent test of the operator's tools found it at cc548139.

A peer keeps the rules of 0.2.0, as each does after an upgrade. The changelog says that its audits can miss a line until `rules upgrade` is run. But `status` exits with 0, and the node warns of nothing.

## Cause

`StandardRelease.warning` knew only the releases before that one.

## Fix

Rules without `coming_line` are outdated too.
