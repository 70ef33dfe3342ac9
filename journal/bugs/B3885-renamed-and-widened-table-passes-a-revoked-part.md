# B3885: a revoked part passes if its maker has both renamed and widened `revoked`

- Status: mended
- Promises: P140, P150
- Tests: EarlierRulesTest, files/renamed_and_widened_table_passes_a_revoked_part.py

## How it showed

If a maker has the standard rules of 0.3.0, and has renamed `revoked` and given it another column, a part that it has revoked can still pass. So it can if the part is not that table's first column.
An independent test found it at 0238e701. It shows at 7c108c5d too. It is what the fix of B3517 leaves. A new name alone, or a new column alone, gives the finding.

## Cause

`RenamedRelations` pairs only rules of the same shape, and each rule that reads the table has another. So `revoked` keeps its name, has no columns, and neither `caution` nor `lastResort` fits. `withPresentJudging` then uses the written rules. Both also assume that the part comes first.

## Fix

Rules are paired whatever `_` columns end their atoms. The cautious rules are used only if the part is the table's first column and its third is a date. Otherwise any row with the part is a finding, and the part's column is found by that pairing, or by its declared name.
If the table can't be found at all, each of that maker's parts is a finding, until it installs the present rules. That is the cost. `EarlierRulesTest` tries six shapes of the table, and five passed a revoked part without the fix.
