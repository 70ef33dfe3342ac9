# B3211: a left-out `Revoked` row with a slip in its number is not refused

- Status: mended
- Promises: P361
- Tests: HiddenWithdrawalsTest, files/left_out_revocation_with_a_slip.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: the register has `HIGNE` as `Revoked`, and the mapping takes only `Valid`. HINGE passes on the site's certificate. `hinge` is refused.
- Cause: `LeftOutCertificateCheck` matches spellings, and not slips, for fear of drafts. Fix: match slips where the value is `revoked`, `withdrawn` or `suspended`, which no draft is.

## How it was mended

The reader marks a left-out row whose value is `revoked`, `withdrawn` or `suspended`, and `LeftOutCertificateCheck` matches those by one slip too. It keeps the row under the part that may be meant, so cover that comes later is refused as well.
