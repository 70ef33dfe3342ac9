# B1524: `expiring` and the monitor miss a certificate whose `valid_to` is near

- Status: open
- Promises: P74, P147, P166, P186
- Tests: audits/certificates_valid_to_is_not_foreseen.py
- Kind: false-pass
- Symptom: A certificate whose mapped `valid_to` comes before its `expires` gets no warning, and still counts after that day until the next sync.

## How it showed

An independent test of the feeds found it at 8402eae0. A certificate expires in 900 days, and is terminated in five, under `Valid to`. The mapping has `columns.valid_to`, as a refusal of such a file advises. `expiring` over 30 days has no row, and an audit of the tenth day passes. It is B612 for a certificate.

## Cause

`Validity` uses the day only to choose today's lines, and the row is stored with the later `expires`. By the code, site certificates and waivers fare alike.
