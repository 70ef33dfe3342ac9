# B697: the standard rules with CR LF drop the member's own

- Status: mended
- Promises: P152
- Tests: RulesUpgradeTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

The member's own rule revokes PIN. It installs the standard rules from a file saved with CR LF, with no flag. Its rule is gone without a word, and PIN passes. Shown in 3 of 3 runs; the control passes.

## Cause

RulesCommand.java:109 compares text, and only in the command line. An added comment defeats it too. Compare statements, at the node.

## Fix

`InstallGuard` compares statements at the node, for every client, and refuses rules that add nothing to the standard ones if they would undo a member's own. See [the decision](../upgrading-standard-rules.md).
