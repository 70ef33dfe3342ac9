# B3881: a derived line is not kept if its rule computes the assembly's number

- Status: open
- Promises: P244
- Tests: forms/line_of_a_computed_assembly_is_not_kept.py
- Kind: false-pass
- Symptom: If your own rule for `bom` computes the assembly's number, as with `upper`, and the assembly has no stored line, a line that leaves its bill no longer counts for your shipped lots.
- Workaround: Store the numbers as they are used, or record each lot's inputs.

## How it showed

An independent test found it at 4bd7d987. It shows at 7c108c5d too. With `bom(A, P, S, 1) :- erp(X, P, S), A = upper(X).`, the removal of a row of `erp` clears a shipped lot. So does an install that takes the line away, which makes only one version. Dropping the rule `source(A, "PIN", "forge") :- starts_with(A, "DO").` does it too, even though the assembly has stored lines.

## Cause

`DerivedLines.listAssemblies` takes assemblies only from input columns that the rule passes on unchanged, from stored `bom`, and from the rules' texts. This one is in none, though `part`, `product` and `shipment` all have it.

## A possible fix

Where an input has `ANY_PART`, also list the parts in `part`, `product`, `shipment` and `lot_input`, or list `bom` itself if its modes allow.
