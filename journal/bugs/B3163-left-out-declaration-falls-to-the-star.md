# B3163: a declaration that the mapping leaves out falls to `*`

- Status: open
- Promises: P354, P157
- Tests: lots/left_out_declaration_falls_to_the_star.py
- Kind: false-pass
- Symptom: A declaration that the mapping leaves out falls to `*`.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A register has `Status`, and the mapping takes `Valid` and skips `Expired`. PIN's expired declaration says lead. It is left out, with a remark, and `*` then covers PIN.
- **Cause:** `Sheet.hasApprovals` lacks `declaration`, so nothing does the work of `LeftOutCertificateCheck`.
- **Fix:** Refuse a left-out declaration whose part would then be covered, unless `not_withdrawn` lists its value.
