# B1321: `rules install` exits with 0 and keeps the last own rule, if the file has deleted it

- Status: open
- Promises: P95, P110
- Tests: writes/deleted_rule_stays_installed.py
- Kind: false-pass
- Symptom: If you delete your only own rule or export from the file, `rules install` exits with 0 and keeps it.

## How it showed

An independent test of the clients found it at cc548139. It is B1121, with the line deleted instead of made a comment. The command says that own rules stay, and exits with 0. The standard is still accepted, or `bom` still exported. Release 0.2.0 does the same.

## Cause

The file is then the standard text, which is taken for a request to upgrade, even where there is nothing to upgrade.
