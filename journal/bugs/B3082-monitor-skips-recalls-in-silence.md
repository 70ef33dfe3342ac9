# B3082: at a peer with the rules of 0.3.0, the monitor skips recalls in silence

- Status: mended
- Promises: P185, P378
- Tests: clients/monitor_skips_recalls_in_silence.py, MonitoredTracesTest

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** Upgrade the nodes and the monitor, but not yet the peer's rules. A supplier recalls all of a part. The digest is complete, and says "no change". `peerlog recalls` refuses, and says what to do.
- **Cause:** `Monitor.trace` returns if the query for topics is `invalid`, or if the node lacks the forms.

## Fix

Each digest lists what was not asked, and why, in `not_asked`. Its subject ends with "not all was checked", and its totals are "Last known". A question that fails no longer keeps the others from being asked.
