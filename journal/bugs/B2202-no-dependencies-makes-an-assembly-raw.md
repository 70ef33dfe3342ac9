# B2202: an assembly with no dependencies becomes raw, and passes with no bill

- Status: mended
- Promises: P174
- Tests: SetbacksTest, MisreadDocumentTest, SpdxBillTest

## How it showed

A review read it in the code. Your GEARBOX has an empty entry in `dependencies`, or `DEPENDS_ON NONE`, or is among the `dependencies` of a complete composition. It became raw, and its product passed.

## Fix

Only a statement about contents makes a part raw. See [the decision](../no-dependencies.md).
