# B281: a recall is complete, and omits the airframe

- Status: mended
- Promises: P74
- Tests: WhereUsedTest, FormsModelTest

The walk upward stopped without a sign at a supplier that had loaded no bills, or had left. See [where-used from above](../where-used-from-above.md).
