# B1213: documents that are imported together are not compared

- Status: open
- Promises: P178
- Tests: writes/look_alikes_in_one_import.py
- Kind: false-pass
- Symptom: A respelt assembly, or a bought part with no maker, passes if the other spelling comes in the same import.

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

WING's GEARBOX holds an expired PIN, and DOOR has an empty `Gear-Box`. In turn, DOOR is refused. Together they are taken, and DOOR passes. So do `GEARBOX rev B`, and a `Pin` with no maker beside a bought PIN.

## Cause

New numbers were compared with stored lines, and with other documents only for the maker of the exact number.
