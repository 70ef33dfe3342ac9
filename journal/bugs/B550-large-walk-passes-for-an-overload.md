# B550: on a lossy link, one large audit gets others refused

- Status: mended
- Promises: P52, P54
- Tests: LoadMonitorTest

This is [B310](B310-bulk-frames-pass-for-an-overload.md) again. Its fix knew a bulk transfer by frames of 512 KiB, but a pulled walk's replies leave at 128 KiB, and are then compressed.
`BulkArrivals` now also knows one by its query, once that has sent 512 KiB more on the link than all others together.

[The journal of collapsed pacing](../collapsed-pacing.md) has the trace and the figures. Two large audits that share a link equally still count as its backlog.
