# B282: taking newer standard rules reopens narrowed exports

- Status: mended
- Promises: P105
- Tests: RulesUpgradeTest

Installing the standard text again replaced the whole program. See [taking newer standard rules](../upgrading-standard-rules.md).
