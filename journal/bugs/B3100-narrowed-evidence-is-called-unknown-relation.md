# B3100: `recalls` and `screen` say `unknown_relation` of a maker that has narrowed an export

- Status: mended
- Promises: P33, P151, P357
- Tests: TraceEdgesTest, forms/narrowed_evidence_is_called_unknown_relation.py

## How it showed

An independent record of clients' requests under faults found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Smelt exports `evidence` only to itself. Acme's `upstream` names it with `denied`. `recalls` and `screen` name it with `unknown_relation`: "it has no relation form__lot with 9 columns".
  recalls.md gives that reason for a node that still runs 0.3.0, so the auditor asks an upgraded supplier to upgrade, and not for access. If only `source` or only `component` is narrowed, the verdict has both reasons.
- **Cause:** `TraceRules.narrowestExport` exports the derived relations only as widely as all of `source`, `component` and `evidence`. `Exports.refusal` tests only the first of the relation's written names, finds that exported, and falls through to `UNKNOWN_RELATION`.
- **Fix:** test the export of the called relation itself, and name the first of those three that the caller may not read.
- **Seen:** in every run of the case, and about 500 times in the records.

## How it was mended

`Exports.refusal` now tests each export that a derived relation needs, and names the first that is closed.
