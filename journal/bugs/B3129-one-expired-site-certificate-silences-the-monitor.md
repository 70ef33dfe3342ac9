# B3129: one expired site certificate at a large supplier silences the monitor

- Status: mended
- Promises: P185, P112
- Tests: size/one_expired_site_certificate_silences_the_monitor.py, MonitoredTracesTest

## How it showed

An independent test at the system's limits found it at 55954b78. The cause comes from reading the code.

- **Steps:** A supplier of a million parts lets its site certificate run out. Run `peerlog monitor` with the heap that a machine of 4 GiB gives it.
- **Seen:** At full size the node answers, with 1.1 million rows, and `peerlog audit --all` prints them. The monitor runs for 391 s, and ends with "this command ran out of memory", with no digest of any kind. monitor.md gives 500 MiB for 100,000 findings, but the number of findings is the supplier's doing, and changes overnight.
- **Cause:** `Monitor.audit` holds whole answers, and the state and the digest are then made as JSON trees and as one string. `MemoryAlarm` halts the process, so the path that sends a digest after a failure never runs.
- **How often:** 1 of 1 at full size; 2 of 2 runs of the case.

## Fix

Answers keep each text once, and the look ahead drops the rows of today's findings as they come. The record, the state and the digest are streamed, and so is a webhook's post. `Questions` counts rows against the heap, so an answer that is too large is a failure that the digest tells of.

With a million parts and a heap of 2 GiB, on two cores shared with both nodes, in one run each:

| night | changes | time | most heap after a collection |
|---|---|---|---|
| the certificate has run out | 1,010,000 | 74 s | 603 MiB |
| its last day is another | 1,010,000 | 70 s | 796 MiB |
| it is renewed for two weeks | 2,019,999 | 57 s | 812 MiB |
| nothing is written | 0 | 24 s | 633 MiB |

The state takes about 300 MB then, and a digest 330 bytes for each change, which a webhook's receiver may refuse.
