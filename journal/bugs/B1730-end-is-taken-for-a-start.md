# B1730: `Certification end` is taken for a first day

- Status: open
- Promises: P154, P155
- Tests: audits/end_is_taken_for_a_start.py
- Kind: operations
- Symptom: A file of certificates or waivers is refused for a later day under a name such as `Certification end` or `Warning date`.
- Workaround: `ignore` that column in the mapping file.

## How it showed

An independent test of the mends to the feeds found it at cf64033d. `Certification valid to` and `Certification cycle end` are refused too. In a file with no `issued`, which is every file of waivers, so are `Target closure`, `Contract end`, `Warning date` and `Notify on`. 0.2.0 and 8402eae0 take them all.

## Cause

Since the mend of B1525, `Validity.PERHAPS_A_START` matches `certification` anywhere, and `PLAN` has no word for an end.
