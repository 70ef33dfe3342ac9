# B1728: a certificate of a `Double-ended stud` is refused

- Status: open
- Promises: P154, P155
- Tests: audits/double_ended_stud_is_refused.py
- Kind: operations
- Symptom: A file of certificates or waivers is refused for a word such as "ended" or "expired" in a part's name, a remark or a heading.
- Workaround: `ignore` that column in the mapping file.

## How it showed

An independent test of the mends to the feeds found it at cf64033d. Also refused: `Wire-locked nut` under `Material text`, `Open-ended spacer` under `PARTNAME`, a renewal's remark `Replaces expired certificate 4411`, and a waiver's `Granted since the certificate expired`.
So are a past day under `Last audit ended`, 3 under `Rejected lots`, and in `raw` a count of 1 under `Blocked stock` or `Rejected qty`. 0.2.0 and 8402eae0 take them all.

## Cause

The mend of B1526 looks for the words anywhere, even after a hyphen, in every column but those with eight names.
