# B3211: a left-out `Revoked` row with a slip in its number is not refused

- Status: open
- Promises: P361
- Tests: files/left_out_revocation_with_a_slip.py
- Kind: false-pass
- Symptom: A left-out `Revoked` row with a slip in its number is not refused.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: the register has `HIGNE` as `Revoked`, and the mapping takes only `Valid`. HINGE passes on the site's certificate. `hinge` is refused.
- Cause: `LeftOutCertificateCheck` matches spellings, and not slips, for fear of drafts. Fix: match slips where the value is `revoked`, `withdrawn` or `suspended`, which no draft is.
