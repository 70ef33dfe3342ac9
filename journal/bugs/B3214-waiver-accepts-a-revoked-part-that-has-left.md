# B3214: a waiver accepts a revoked part once its maker has dropped it

- Status: mended
- Promises: P141
- Tests: EarlierRulesTest, files/waiver_accepts_a_revoked_part_that_has_left.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: the waiver lists `not_listed no_bill unknown_contents`. The maker drops the revoked PIN with its revocation, with no flag, and the buyer's finding turns to `accepted`.
- Cause: `evidence` does not show `former_revocation`. That was left for its cost, but the lookup is needed only for a part that is not listed.

## How it was mended

`evidence` has a row for each `former_revocation` of a part that is not listed. The rule reads it only for parts that are not certified. It reaches peers with the rules of 0.4.0 too, through `EarlierRules`.
