# B1539: Python's dry run does not say that it checked only 10,000 bought parts

- Status: open
- Promises: P162, P171
- Tests: clients/python_dry_run_stops_asking_in_silence.py
- Kind: answer
- Symptom: Python's dry run asks makers only about a file's first 10,000 bought parts, and does not say so.
- Workaround: Use `peerlog sync --dry-run`.

## How it showed

An independent test of the feeds found it at 8402eae0. A part that its maker does not list follows 10,000 listed ones, and `warnings` is empty. After 9,999 it is named.

## Cause

`Peer._upload` ignores the reply's `more_bought_parts`, which the console reads.
