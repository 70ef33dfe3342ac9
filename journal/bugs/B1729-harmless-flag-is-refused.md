# B1729: certificates with `No` under `ITAR` are refused

- Status: open
- Promises: P154, P155
- Tests: audits/harmless_flag_is_refused.py
- Kind: operations
- Symptom: A file of certificates is refused for an extra column that says Yes, or No, on every row.
- Workaround: `ignore` that column in the mapping file.

## How it showed

An independent test of the mends to the feeds found it at cf64033d. `Yes` under `Copy on file` and `N` under `Safety critical` are refused too. 0.2.0 and 8402eae0 take them.

## Cause

The mend of B1592 refuses every column of flags whose name it does not know.
