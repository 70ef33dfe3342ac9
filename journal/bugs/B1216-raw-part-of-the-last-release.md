# B1216: a part that 0.2.0 imported as raw stays raw

- Status: open
- Promises: P174
- Tests: writes/raw_part_of_the_last_release.py
- Kind: false-pass
- Symptom: A part that an import by 0.2.0 put in `raw` stays there when its document stops calling it empty.
- Workaround: After upgrading, sync your own `part` and `raw`, even if they are empty, and import every document again.

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

On a folder that a82eeb51 made, the rules were upgraded and the same document imported again. A revision then only named GEARBOX, and DOOR passed. The case writes the rows that such an import leaves.

## Cause

a82eeb51 recorded no source for a row of `raw`, so it counts as the files', and importing the document again does not change that. It can't be told from a row that files gave as well.
