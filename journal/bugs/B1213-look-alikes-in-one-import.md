# B1213: documents that are imported together are not compared

- Status: mended
- Promises: P178
- Tests: NewNumbersTest

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

WING's GEARBOX holds an expired PIN, and DOOR has an empty `Gear-Box`. In turn, DOOR is refused. Together they are taken, and DOOR passes. So do `GEARBOX rev B`, and a `Pin` with no maker beside a bought PIN.

## Cause

New numbers were compared with stored lines, and with other documents only for the maker of the exact number.

## Fix

The other documents' lines pass through the same comparison as the stored ones.
