# B75: a site that is kept open keeps old rights for 24 days

- Status: mended
- Promises: P78, P85
- Tests: SiteLeaseTest, security/withdrawn_export_still_answers.py, security/former_replica_host_keeps_asking.py

## How it showed

New calls were answered 45 s after the export had been withdrawn. This breaks P78, P85 of [the promises](../../acceptance/promises.md).

## Cause

The opener chooses how long a site lives, and need never finish it. The site's exports are those of its pinned snapshot.

## Fix

A [lease](B56-idle-sites-lock-out-queries.md) does not help here, since the member that keeps the site open is its true origin. So a site checks its rights each time that it acts.

- Before each slice it compares its directory with the node's. If a peer has moved or left, it gives up. New members change nothing.
- Before it sends anything, it compares the exports and modes of each relation that it has used with the peer's newest rules. If one is narrower, it gives up. That also stops the later answers of a call that was let in earlier.
  With proofs, every relation of the peer counts, since a proof shows premises.

The fault is `OUTDATED`. An honest origin starts another attempt at the same versions, which completes or meets an ordinary `denied`. A node that keeps saying so is avoided like a failing link.

## Test

`SiteLeaseTest`. Without the fix, rows came after an export was withdrawn, limited with `to` or given a mode, also to a peer's own auditor; a proof showed a withdrawn premise; and a former host got its answer.
The two cases in `security/` now renew their leases.

## Cost

**Wire:** the cause `OUTDATED`. A move or a removal restarts the attempts that are under way, and a narrowed export restarts those that have used it. A site that works for more than one slice looks up its peers' newest rules before each report,
and gives up if a copy has stopped serving meanwhile.

## Attempts to break it

A reviewer who did not write the fix ran both ported cases, which passed. They differ from the originals only in requiring that the lease was renewed, and in `--former-is-off`.
An auditor's text got nothing from a withdrawn relation of its own peer by a negation, an aggregate, a rule of its own, `@a` or a variable peer, and nor did a call of `form__on_day__price`. `SiteLeaseTest` now holds these, and the last fails if `isNarrowed` looks only at written relations.
A directory that changed at each of the first 14 steps of three queries with negations changed no answer.

One attack worked in the engine's harness, and was not tried on real nodes. A site skipped the comparison whenever the copy's latest version was below its own, which is also so after the peer has gone back to a backup.
It now reopens its own version then, and gives up if that is gone. `aPeerThatGoesBackToAnEarlierVersionHasThatVersionsExports` got a complete answer without this.

Later, a tester who did not write the fix changed an export on real nodes between a query's first and second calls to it. Withdrawing it, limiting it with `to` and giving it a mode each ended the query with `denied` and no row. An unrelated new rule left it complete.
