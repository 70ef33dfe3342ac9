# B1522: `rules install` exits with 0 and installs nothing, if only the spaces in a text were edited

- Status: mended
- Promises: P95
- Tests: audits/edit_of_spaces_is_not_installed.py

## How it showed

An independent test of the feeds found it at 8402eae0. A member saves its rules, writes `EN9100` for `EN 9100` as its certificates do, and installs them. The command says that its own rules stay. The part is still a finding. With `EN-9100` the file is installed.

## Cause

`RulesCommand.withoutLayout` also takes the spaces out of texts, so the file counts as the standard one, and as a request to upgrade.

## Fix

Only line ends, empty lines and the spaces around a line are passed over. Any other edit goes to the node.
