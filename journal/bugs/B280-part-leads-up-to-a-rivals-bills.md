# B280: one part number leads up to a competitor's bills

- Status: mended
- Promises: P104
- Tests: StandardExportsTest, RulesUpgradeTest

The standard rules exported `uses` and `buys_from` to all. They now go only to the member's own auditors. See [where-used from above](../where-used-from-above.md).
