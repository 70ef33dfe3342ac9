# B1321: `rules install` exits with 0 and keeps the last own rule, if the file has deleted it

- Status: mended
- Promises: P95, P110
- Tests: RulesUpgradeTest

## How it showed

An independent test of the clients found it at cc548139. It is B1121, with the line deleted instead of made a comment. The command says that own rules stay, and exits with 0. The standard is still accepted, or `bom` still exported. Release 0.2.0 does the same.

## Cause

The file is then the standard text, which is taken for a request to upgrade, even where there is nothing to upgrade.

## Fix

At a peer that has the newest standard rules and some of its own, a file of just the standard text is refused without `--discard-own-rules`. On standard input it still asks for an upgrade. A job that installs that file again and again must use `rules upgrade`.
