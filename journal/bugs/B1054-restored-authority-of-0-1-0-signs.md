# B1054: an authority's folder that is restored from before the upgrade signs unchecked

- Status: mended
- Promises: P196
- Tests: operations/restored_authority_of_0_1_0_signs.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

After the upgrade a member is removed. The folder is restored from its backup of 0.1.0, and `authority admit` signs a second directory with the same serial, with no refusal. Shown in 3 of 3 runs; the control passes.

## Cause

`StaleDirectory.checkFolder` (StaleDirectory.java:27) takes a missing `last-signed.txt` for no doubt, and 0.1.0 wrote none. Ask for `--directory-is-latest` once.

## Fix

A folder with no note vouches for nothing, and needs `--directory-is-latest` once.
