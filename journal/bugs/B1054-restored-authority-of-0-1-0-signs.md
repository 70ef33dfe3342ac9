# B1054: an authority's folder that is restored from before the upgrade signs unchecked

- Status: open
- Promises: P196
- Tests: operations/restored_authority_of_0_1_0_signs.py
- Kind: security
- Symptom: An authority's folder that is restored from a backup of 0.1.0 signs at once, though it lacks later removals and moves.
- Workaround: Back the folder up again after its first step in the new release, and always give a restored one a node's `directory.txt`.

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

After the upgrade a member is removed. The folder is restored from its backup of 0.1.0, and `authority admit` signs a second directory with the same serial, with no refusal. Shown in 3 of 3 runs; the control passes.

## Cause

`StaleDirectory.checkFolder` (StaleDirectory.java:27) takes a missing `last-signed.txt` for no doubt, and 0.1.0 wrote none. Ask for `--directory-is-latest` once.
