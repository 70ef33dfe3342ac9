# B76: what an open site reads never reaches the disclosure log

- Status: mended
- Promises: P92
- Tests: SiteLeaseTest, security/reads_missing_from_disclosure_log.py

## How it showed

A member took 10,000 rows. The log showed none after 45 s, and none and no gap after SIGTERM and a restart. This breaks P92 of [the promises](../../acceptance/promises.md).

## Cause

Entries are made only in `Site.close`, which a stop never calls.

## Fix

Once a site is 3 s old, what it has given since its last entry is logged every 2 s. `Engine.stop` logs the rest when the node stops, and the walks' counts too. Those are also logged when they are due, even if the worker has no idle time.

## Test

`SiteLeaseTest.whatAnOpenSiteGivesIsLoggedWithinSecondsAndOnlyOnce` and `whatAnOpenSiteHasGivenIsLoggedAtAStop`. Without the fix the log was empty in both.
The case now waits 8 s and not 45, and reads again just before the stop.

## Cost

A long query has several entries for one caller and relation, which add up.

## Attempts to break it

A reviewer who did not write the fix ran the original case and the ported one, and both passed. The ported one is stricter: it waits less, and the totals must be exact. No other attack was run.

A tester then read as a member on real nodes, and ended each read in another way: by ending the attempt, with a malformed batch, by hanging up, with a division by zero, or not at all.
Other reads went through a tail call, trickled on for 6 s, or were in an endless rule, once with SIGTERM. In all nine the log had exactly the number of rows that had come.
