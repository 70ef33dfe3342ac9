# B1889: `chmod` on a stopped node's folder adds a false gap to its disclosure logs

- Status: mended
- Promises: P92
- Tests: DisclosureLogTest

## How it showed

The fix of [B1557](B1557-restored-folder-hides-disclosures.md) admitted it for `chown`. After an orderly stop, the permissions of `disclosures-run.txt` are set. The next start says that entries were lost.

## Cause

The mark of a stop had that file's time of change, which any change of its permissions or owner moves.

## Fix

Each run makes the file anew, and the mark has its time of creation. A copy that is written over the file in place has an earlier run's mark, so it still shows a gap. A file system that keeps no time of creation goes by the time of change, as before.
