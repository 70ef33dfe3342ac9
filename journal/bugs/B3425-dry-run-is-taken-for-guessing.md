# B3425: a dry run gets its company denied for guessing

- Status: open
- Promises: P99
- Tests: clients/dry_run_is_taken_for_guessing.py
- Kind: operations
- Symptom: A dry run of bills with over 5,000 numbers that one supplier does not list makes that supplier deny your queries for a day, and its status accuses you of guessing. The real sync and its audit do not.
- Workaround: Make the first dry run with a loader's token, which asks no maker.

## How it showed

An independent test of the clients found it at 55954b78. It needs the mistake that this check is there to find: a first export that has the buyer's own numbers, and no table of parts yet.

Acme runs `sync --dry-run` on a bill with 6,500 such numbers from Smelt. Then `?- status@smelt("PIN", Status).` is `denied`, and `peerlog status` at Smelt exits with 1, and tells its owner to take that up with the administrator. P99 says that a dry run changes nothing.
It showed in 2 of 2 runs. The control really syncs the same file and audits it, and nobody is denied. By the code, `import --dry-run` and Python's `dry_run` do the same, and the dry run of the mended file can't check its new parts until the next day.

## Cause

`MakerWarnings` asks `status@Maker` for up to 100,000 parts, which is twenty times the budget. Those lines are not stored, so `SweepGuard.vouchesFor` does not vouch for them, and each unlisted one is a miss.

## A possible fix

Stop asking a maker once a few hundred of its parts were unlisted, and say so: the user has learnt enough by then. The queries of `BoughtParts` would have to go by maker for that, also for Python and the console.
