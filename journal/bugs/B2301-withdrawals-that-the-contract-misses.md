# B2301: a few files withdraw a certificate or change a bill in ways that no check sees

- Status: mended
- Promises: P157, P140
- Tests: HiddenWithdrawalsTest, MisreadDocumentTest

An independent test saw each on real nodes, after [the contract](../../docs/loading.md#every-column-is-accounted-for) was built.

| file | what happened | now |
|---|---|---|
| A register's `Revoked` row is left out by `only`, and has `hinge` for `HINGE` | The part passed on its site's certificate | Refused, as for the right spelling, also if the cover or the part comes later |
| `load` of site certificates, with the stored one now `Withdrawn` and left out | The stored one counted | Refused. So is a waiver |
| `="revoked"` in a describing column | It was not taken for that word | Refused |
| A short or unparsable row above the header | It was passed over | Refused, if it begins with one of the peer's parts |
| `31-DEC-12`, Oracle's day for "no end", on a line with no first day | The line was dropped | Refused, as the other days for "no end" are |
| `only."Revoked on" = ""`, with that column in `ignore` too | The site's certificate covers the part | Refused: see [B2740](B2740-ignored-filter-hides-a-withdrawal.md) |
| A title row `Base quantity,100` | It is passed over | The same. Only its words tell it from `Plant,1000`, and a title must be taken |
| An SBOM's properties `Menge`, `count` or `erp:alternate` | They were not read | They are still not read, and the import names them |

The last two are open, as [B2741](B2741-base-quantity-in-a-title.md) and [B2742](B2742-unknown-properties-of-an-sbom.md).
To refuse every unknown property, as the contract does with columns, would stop the imports of 0.3.0's users, since generators write their own on every component.
A left-out row that is one slip of the hand from a part is not refused: drafts are left out too, and a new part's number is usually one digit from an old one's.
