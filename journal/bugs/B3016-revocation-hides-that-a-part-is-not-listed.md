# B3016: a revocation hides that a part is not listed, from a waiver and from `expiring`

- Status: mended
- Promises: P336, P141, P243, P147
- Tests: EveryReasonTest, OwnAuditsTest, forms/revocation_hides_that_a_part_is_not_listed.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: mill's BAR is revoked, and has a new certificate from the day after tomorrow. acme waives `revoked` alone. mill then takes BAR out of `part`. `Reasons` is still only `revoked`, so the audit passes, though a new reason should bring the finding back.
  Three days later the audit fails with `not_listed`, but `expiring` for 30 days has no row. All have the standard rules.
  Other reasons are hidden in the same way: `made_and_bought` hid `no_certificate`, and `not_listed` hid `expired`.
- Cause: the standard rules' `finding` gives one status. `Judgement.judgeEvidence` takes the reasons from that status, and `withRevocation` adds only a revocation. `Foresight.reasonsOn` can't know that the part is unlisted either.
- Fix: have `evidence` say whether the part is listed, in a counted row as for a revocation. Work out the reasons about certificates at the origin, from the rows, whatever the status says.

## How it was mended

The evidence of a revoked part that is not listed has a row that says so. `CertificateFaults` works out from the rows why no certificate counts, wherever the status speaks of something else, for today and for each coming day.
A maker's own status no longer hides that it buys the number from a non-member. A revoked part is `expired` too only if its last certificate ran out before the revocation. A coming certificate is no reason beside a revocation, or good news would end a waiver.
Cost: a waiver that lists reasons stops accepting a part that had a hidden one. `verify` takes an earlier record's row that lacks some reasons, if all else is the same.
