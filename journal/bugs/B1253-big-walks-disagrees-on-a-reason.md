# B1253: `big-walks` disagrees with the reason for a finding

- Status: mended
- Promises: P15, P72
- Tests: promise-check/big-walks

## How it showed

CI found it at bcbc7313, in one run of `acceptance/promise-check/check.py big-walks --seconds 0 --seed 930012`. It counted 12 false rows and 12 wrong reasons. Those that it printed were of two parts, both told as expired.
The gate also refused that scenario's writes, for a revocation that a certifier's rule escapes, so the run got stuck.

## Cause

The model was wrong, and so were the scenario's writes. The nodes were right.

In another run of that seed, all four violations were of one part. It was revoked on 15 June, got a new certificate on 23 September, and that ran out on 31 December. For some versions its maker also had a site certificate.
The model then wanted `revoked on` 15 June, since the revocation ends the site's cover. But by I6 a later certificate of the part lifts its revocation, and [B711](B711-expiry-is-told-as-an-old-revocation.md) took lifted ones out of the status. Both agreed that the part is a finding.

The refused writes were installs of a certifier's rule that ignores revocations. The gate is meant to refuse that. The scenario skipped the check for its facts, but not for its rules.

## Fix

`big_oracle.py` leaves out a revocation that a later certificate has lifted, and still demands one exact status. The same history, judged again, has no false row and no wrong reason.
The scenario's installs skip the checks that its facts skip, and may discard its own rules. Its seed, data and limits are unchanged. CI runs it as the case of B472.
