# B1825: a new number for an assembly hides a large cut in its bill

- Status: open
- Promises: P210, P158
- Tests: audits/renumbered_assembly_hides_a_cut.py
- Kind: false-pass
- Symptom: A file of bills may break off anywhere, even inside a line, in the bill of an assembly that has a new number that night. A failing product can then pass.
- Workaround: Let your export give the file its name only when it is complete.

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. KIT becomes KIT-B, and the file ends inside a quantity, in line 3 of 16. `sync` exits with 0, and DOOR passes. If KIT keeps its number, the file is refused.

## Cause

`ShortBillCheck` counts only the lines of assemblies that stay in use. The old number has gone, and the new one loses nothing.
