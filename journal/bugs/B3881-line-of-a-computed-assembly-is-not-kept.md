# B3881: a derived line is not kept if its rule computes the assembly's number

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, forms/line_of_a_computed_assembly_is_not_kept.py

## How it showed

An independent test found it at 4bd7d987. It shows at 7c108c5d too. With `bom(A, P, S, 1) :- erp(X, P, S), A = upper(X).`, the removal of a row of `erp` clears a shipped lot. So does an install that takes the line away, which makes only one version. Dropping the rule `source(A, "PIN", "forge") :- starts_with(A, "DO").` does it too, even though the assembly has stored lines.

## Cause

`DerivedLines.listAssemblies` takes assemblies only from input columns that the rule passes on unchanged, from stored `bom`, and from the rules' texts. This one is in none, though `part`, `product` and `shipment` all have it.

## How it was mended

`AuditInputs` notes whether a rule for lines takes its assembly from none of the peer's relations. Then `DerivedLines` also asks about each part in `part`, `product`, `raw`, `shipment`, `lot_input` and the stored `bom`. An assembly that is in none of those is still missed.

Other peers pay nothing. One with such a rule pays a local query for each of its parts, at each write that may take a line away. With `A = upper(X)`, each of those scans the rule's table, as each visit of an audit does.
`aLineOfAComputedAssemblyStaysInEarlierLots` failed for both rules without the fix.
