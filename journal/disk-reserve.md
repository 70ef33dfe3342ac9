# A reserve on every disk

A full disk stops every store on it. Only large uploads looked for room, and only at the primary (B743, B745), and a stopped copy needed a restart (B639).

`DiskReserve` is now the one rule, and each store applies it to its own disk. Uploads, their parts and rebuilds leave 128 MiB. Log entries and new indexes leave 32 MiB, so a revocation still fits where an upload does not.
The primary refuses a write 4 MiB sooner, when it prepares it, since a refused append ends the epoch.

Another option was for the replica to tell the primary its free space. That would refuse sooner, but needs a new frame, can be stale, and would not replace the replica's own check. It was not tried.

## Costs

- A write asks the system for the free space twice at the primary, and once at a replica.
- An upload needs twice the room of its changed rows, since undoing its parts writes before it frees.
- A write that only the replica has no room for is in the primary's log, and gets 503. It takes effect once there is room, and later writes get 503 until then.
- The sizes are estimates, and merges and other programs ask nobody. So a disk can still fill. The copy then stops, and starts again when 32 MiB are free.
