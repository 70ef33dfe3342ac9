# B3071: a product leaves a recall or a screen, and the digest says "no change"

- Status: mended
- Promises: P112, P378
- Tests: clients/product_leaves_a_recall_untold.py, RandomNightsTest

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** One of two products is redesigned, and is free of a recalled, restricted ore. Nobody is told that it may ship. An audit's finding gets "gone from".
- **Cause:** `Alerts.add` shortens the list in silence, and `Alerts.tell` always gives empty `removed_products`.

## Fix

`Comparison` tells it as `changed`, with `removed_products`, as for an audit's finding.
