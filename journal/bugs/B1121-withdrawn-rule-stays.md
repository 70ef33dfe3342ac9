# B1121: `rules install` exits with 0 and keeps a rule or an export that the file has withdrawn

- Status: mended
- Promises: P95, P110
- Tests: RulesUpgradeTest

## How it showed

An independent test of the rules' guard found it at 76f00299. A member's file has the standard rules and `accepted("ISO9001").` It makes that line a comment, and installs the file. The command exits with 0, says that own rules stay, and installs nothing, so the part still passes. An `.export bom to …` that is withdrawn in this way stays open too. Release 0.2.0 installs both files.

## Cause

The mend of B697 takes any file with just the standard statements for a request to upgrade, even one that its owner has edited.

## Fix

Only the standard text itself, with any white space, asks for an upgrade. An edited file goes to the node, which withdraws the export, or refuses to drop the rule without `--discard-own-rules`.
