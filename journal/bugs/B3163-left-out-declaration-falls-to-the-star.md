# B3163: a declaration that the mapping leaves out falls to `*`

- Status: mended
- Promises: P354, P157
- Tests: lots/left_out_declaration_falls_to_the_star.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A register has `Status`, and the mapping takes `Valid` and skips `Expired`. PIN's expired declaration says lead. It is left out, with a remark, and `*` then covers PIN.
- **Cause:** `Sheet.hasApprovals` lacks `declaration`, so nothing does the work of `LeftOutCertificateCheck`.
- **Fix:** Refuse a left-out declaration whose part would then be covered, unless `not_withdrawn` lists its value.

## How it was mended

The reader sends the declarations that it left out, by a value or by a day, and `CoveredDeclarationCheck` judges them as it does dropped ones. `not_withdrawn` lifts that.
