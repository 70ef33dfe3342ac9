# B1598: four ordinary files are refused

- Status: mended
- Promises: P154, P155, P163
- Tests: DoubtfulLinesTest, IdentifiersTest

## How it showed

Independent tests of the feeds left these as leads, and they were reproduced at 8402eae0: a part `Ara-10`, one `OK` among remarks, `ALL` under `Effectivity`, and a final Ctrl-Z.

## Cause

`Ara` is a Turkish month. `OK` marked the other rows as not in force. `ALL` is no day. Ctrl-Z was read as a line.

## Fix

A month before a hyphen and a year must be English or German. Under a name such as `Remarks`, such words mark rows only if half of them have one. `ALL`, `unlimited` and the like bound nothing. Ctrl-Z as a file's last byte is its end.
