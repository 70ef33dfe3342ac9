# B3067: a lost bill lets a shipped serial number's recall be "resolved"

- Status: mended
- Promises: P112, P377, P378
- Tests: clients/lost_bill_lets_a_recall_be_resolved.py, RandomNightsTest

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** A recalled, restricted ore is in DOOR SN-1 by way of PIN, and in HATCH by way of BOLT. One night PIN's bill is lost. On a later night BOLT gets another material. The digest says "2 resolved", while PIN's bill is still lost. SN-1 has left the monitor's state, and no digest has said so.
- **Cause:** `Alerts.add` replaces `affected` with the present list, and sets `seen` to this run, also while a part is newly unknown. `Comparison.addAll` keeps the unseen products and the earlier `seen`.

## Fix

`Alerts` is deleted, and `Comparison` takes the rows of recalls and screens. A use that a lost bill may hide stays in its finding, with the earlier `seen`. See [One comparison for all forms](../monitor-one-comparison.md). The state's format is 3.
