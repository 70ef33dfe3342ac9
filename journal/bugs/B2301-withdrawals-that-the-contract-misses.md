# B2301: a few files withdraw a certificate or change a bill in ways that no check sees

- Status: open
- Promises: P157, P140
- Tests: none
- Kind: false-pass
- Symptom: A part can pass if its left-out revoked row is misspelt, if a note says `="revoked"`, or if `load` leaves out a site certificate that is now withdrawn. `31-DEC-12` for "no end" drops a line. A base quantity above the header, and an SBOM's unknown properties, are not read.
- Workaround: Read withdrawn rows as revocations, send site certificates with `sync`, list such a day under `blank`, and give quantities in columns.

An independent test saw each on real nodes, after [the contract](../../docs/loading.md#every-column-is-accounted-for) was built. No fix has been tried.

| file | what happens |
|---|---|
| A register's `Revoked` row is left out by `only`, and has `hinge` for `HINGE` | The part passes on its site's certificate |
| `load` of site certificates, with the stored one now `Withdrawn` and left out | `load` removes nothing, so the stored one counts |
| `only."Revoked on" = ""`, with that column in `ignore` too | The site's certificate still covers the part |
| `="revoked"` in a describing column | It is not taken for that word |
| A title row `Base quantity,100`, or a short or unparsable row above the header | It is passed over |
| `31-DEC-12`, Oracle's day for "no end", on a line with no first day | It is read as 2012, and the line is dropped |
| An SBOM's properties `Menge`, `count` or `erp:alternate` | They are not read |
