# B75: a site that is kept open keeps old rights for 24 days

Status: mended

## How it showed

New calls were answered 45 s after the export had been withdrawn. This breaks P78, P85 of [the promises](../../docs/promise-list.md).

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
