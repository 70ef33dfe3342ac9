# B3200: a waiver for `expired` accepts a revoked part, at such a supplier

- Status: mended
- Promises: P141, P243
- Tests: EarlierRulesTest, files/waiver_for_an_expiry_accepts_a_revoked_part.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: PIN has expired, and the buyer waives only `expired`. The maker revokes PIN. The row stays `accepted`, and DOOR passes. B2885's file speaks only of waivers with no `reasons`.
- Cause and fix: as B2885. Those rules show a revocation only if it cut a certificate short.

## How it was mended

As [B2885](B2885-earlier-rules-pass-a-revoked-part.md): such a maker's evidence now has a row for each revocation. P243 has lost its exception.
