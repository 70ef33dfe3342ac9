# B1234: a bill that is lost again after an incomplete audit resolves what was in it

- Status: open
- Promises: P112
- Tests: audits/monitor_resolves_when_a_bill_is_lost_again.py
- Kind: false-pass
- Symptom: A finding that an incomplete audit told is resolved when the bill around it is lost a second time.
- Workaround: Do not trust a `resolved` while a part has unknown contents.

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs an ordinary fault.

The waived SPRING has no bill. It is back on a night whose audit is incomplete, and the revoked WIRE in it is told. The next night it is lost again, and the digest resolves WIRE. The control passes.

## Cause

An incomplete audit leaves the spring's row as it was, so the second loss has the run of the first, which is before WIRE was seen.
