# B730: `rules install --afresh` drops the own rules of a peer that has lost nothing

- Status: mended
- Promises: P152
- Tests: RulesUpgradeTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs an unusual setting.

Run the runbook's command for two empty disks at a whole peer, as when its volume has just come back. It succeeds. The facts stay, though the flag says "with no facts". The member's own revoking rule goes, and LEAF passes. Shown in 3 of 3 runs; the control passes.

## Cause

RulesCommand.java:107 skips its guard for that flag, and Primary.java:252 ignores the flag unless the peer is emptied. Answer 409 there.

## Fix

`Preparer` answers 409 to `afresh` at a peer that has rules.
