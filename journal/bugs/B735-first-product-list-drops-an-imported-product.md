# B735: the first product.csv takes an imported product out of the portfolio

- Status: mended
- Promises: P177, P106
- Tests: SourcesTest, RandomSourcesTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

Import WING, with the expired PIN. Then sync the ERP's files, whose product.csv has only DOOR. WING's bill stays, nothing mentions it, and the portfolio has no findings. With the sync first, WING is listed and stays so. Shown in 3 of 3 runs; the control passes.

## Cause

ImportPlan.java:330 lists a product only if the list has rows, and ImportedLinesCheck.java:80 keeps only what is listed. P144 allows the result, but it should not depend on the order.

## Fix

Every document gives its product. The first row that the files give to `product` brings the imported ones in, and they leave with the last, since an empty list stands for all. See [the decision](../sources-of-rows.md).
