# B1596: `rules upgrade` says that the rules are the newest while an install is in doubt

- Status: mended
- Promises: P105
- Tests: operations/upgrade_trusts_an_unsettled_version.py

## How it showed

It was suspected from the code, and reproduced at 8402eae0. With the replica paused, an install of earlier rules gets 503. `rules upgrade` exits with 0. The replica returns, and the peer has the earlier rules.

## Cause

The command only read the rules, and a read does not show a write that may yet take effect.

## Fix

It first waits for the primary's earlier writes, by sending an empty write whose condition must fail. So it exits with 1 while the peer takes no writes, even if there is nothing to upgrade.
