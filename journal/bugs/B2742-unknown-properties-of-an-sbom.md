# B2742: an SBOM's unknown properties are not read

- Status: open
- Promises: P157
- Tests: files/quantity_in_an_unknown_property.py
- Kind: false-pass
- Symptom: `import` names a component's unknown properties, and does not read them. So a quantity in `Menge` counts as 1, and a second source in `erp:alternate` is not audited.
- Workaround: Read the properties that the import names. Give `--quantity Menge`, and export a second source as a component.

## Why it is open

CycloneDX gives properties no meaning, and generators put their own on every component. To refuse each until it is named, as [the contract](../../docs/loading.md#every-column-is-accounted-for) does with columns, would mend it.
But that would stop imports that follow the documents of 0.3.0, and the interface asks it only of tables. To refuse only those that hold a number would still stop them, for a size or a weight, and would miss the second source.
