# B823: the standard rules with CRLF line ends drop a member's own

- Status: mended
- Promises: P152
- Tests: RulesUpgradeTest

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

A member has added `status("P", "recalled").` Its owner installs the standard rules from a file with CRLF line ends, and no `--discard-own-rules`. The recall is gone, and P passes. With LF it stays. Shown in 3 of 3 runs; the control passes.

## Cause

RulesCommand.java:109 knows the standard rules only by their exact text, so an added comment or an earlier release's text would do the same. Compare statements, as `StandardUpgrade` does.

## Fix

`InstallGuard` compares statements at the node, for every client, and refuses rules that add nothing to the standard ones if they would undo a member's own. See [the decision](../upgrading-standard-rules.md).
