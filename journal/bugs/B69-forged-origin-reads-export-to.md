# B69: an unlisted member reads `.export … to` through an honest go-between

- Status: mended
- Promises: P79
- Tests: ProvenOriginTest, security/forged_origin_reads_export_to.py

## How it showed

One frame that names a listed origin did it, every time. This breaks P79 of [the promises](../../acceptance/promises.md).

## Cause

`Sites` checks only that the named origin lives on the named node.

## Fix

A call that is let in because of who the origin is stops its site's agenda, until the origin's own node has sent that site something for the attempt. If it has not yet, the site asks for its lease at once, and the origin renews only an attempt that it is running.
A node also opens no site on another's word that it is itself the origin, since what that site sent on would pass for its own word.

A member that a listed origin's running query really reaches can still call a listed go-between, as its own rules could. That is what `to` allows, and SECURITY.md says so.

## Test

`ProvenOriginTest` names each listed origin at each go-between, and uses the terms of a query that is over. Six of those attacks read the secret without the fix. `security/forged_origin_reads_export_to.py` passes.

## Cost

One round trip to the origin, for each node that has such a call and has not heard from the origin. The other work of that query on that node waits too.

## Attempts to break it

A reviewer who did not write the fix ran the random attacks of [B68](B68-early-release-opens-a-negation.md#attempts-to-break-it) against a guard whose callee is exported `to` some, and nothing leaked. Those had a true origin.
The ways in which an origin is proven were only read, and no way round them was found.

A member that a listed origin's query reaches gets from a go-between just what an honest member's rule would get, since the origin and the caller are both listed. Rules are private, so no node could tell the two apart.
