# B20: a power cut could lose a token or a revocation that had got 200

- Status: mended
- Promises: P3, P81
- Tests: TokenFileTest

## How it showed
With a file system that keeps only what was synced, `data/tokens/` vanished at both nodes, and a revoked token worked again.

## Cause
`TokenFile` synced the file and its folder, but never the folder's own entry in `data/`. `data/` itself, the disclosure log's folder and the folders
of new keys were made in the same way.

## Fix
Those folders are made by `file.Durable.createFolder`, which syncs each parent. `TokenFile` syncs the parent at every save, since an earlier release,
or a process that was killed, may have left the folder there unsynced.

## Test
`TokenFileTest.savedTokensSurviveAPowerCut` records the JVM's syncs. Both of its variants failed without the fix. The case
`storage/tokens_folder_is_not_synced` passes.

## Cost
One more sync for each change of tokens.

## Attempts to break it

A reviewer who did not write the fix reran the case, which passes, and read every other place that makes a folder. Those that do not use `Durable` belong to the store and its scratch files.
No new kind of power cut was tried.
