# B1951: a node of 0.2.0 misses a supplier's coming change of bill

- Status: open
- Promises: P45, P147
- Tests: operations/earlier_origin_misses_a_coming_line.py
- Kind: false-pass
- Symptom: Asked at a node that still runs 0.2.0, `expiring` does not tell of a line that an upgraded supplier's bill has for a later day. If that day comes before the supplier loads again, `quantities` leaves the line out. Both do the same if the supplier runs 0.2.0 too. We know no fix, since the fault is in that release.
- Workaround: Upgrade the nodes at which you ask.

## How it showed

An independent test of the upgrade from 0.2.0 gave the lead, and it was shown at 45a67bf4. PUMP gains SEAL on a later day, and the origin's JET has PUMP.

| origin | supplier | `expiring`, before that day | `upstream`, after it | `quantities`, after it |
|---|---|---|---|---|
| 0.2.0 | 0.2.0 | no row | passes | leaves SEAL out |
| 0.2.0 | upgraded | no row | a finding | leaves SEAL out |
| upgraded | upgraded | a finding | a finding | no total |

So the mixed consortium is no worse than the old one.

## Cause

The origin judges, and 0.2.0 does not know the row of `evidence` that gives the day.

## Why it is open

The released origin can't be changed, so only the supplier could act. We read what would make 0.2.0 object, and built none of it:

- Rows that conflict before the day would fail the part in today's `upstream` too, for as long as any line is to come.
- A supplier that called its rules dated would be asked about each of its parts on each day. That can end `expiring` with `limit` ([B472](B472-expiring-outgrows-its-memory.md)), for one coming line anywhere in its bills.
- For `quantities` it would have to deny that the part has a bill, which misleads every other reader of `evidence`.
