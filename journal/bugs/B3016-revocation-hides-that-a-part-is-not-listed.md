# B3016: a revocation hides that a part is not listed, from a waiver and from `expiring`

- Status: open
- Promises: P336, P141, P243, P147
- Tests: forms/revocation_hides_that_a_part_is_not_listed.py
- Kind: false-pass
- Symptom: A revocation hides that a part is not listed, from a waiver and from `expiring`.

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: mill's BAR is revoked, and has a new certificate from the day after tomorrow. acme waives `revoked` alone. mill then takes BAR out of `part`. `Reasons` is still only `revoked`, so the audit passes, though a new reason should bring the finding back.
  Three days later the audit fails with `not_listed`, but `expiring` for 30 days has no row. All have the standard rules.
  Other reasons are hidden in the same way: `made_and_bought` hid `no_certificate`, and `not_listed` hid `expired`.
- Cause: the standard rules' `finding` gives one status. `Judgement.judgeEvidence` takes the reasons from that status, and `withRevocation` adds only a revocation. `Foresight.reasonsOn` can't know that the part is unlisted either.
- Fix: have `evidence` say whether the part is listed, in a counted row as for a revocation. Work out the reasons about certificates at the origin, from the rows, whatever the status says.
