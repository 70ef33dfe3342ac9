# B3076: `peerlog why` does not ask again after a 429

- Status: mended
- Promises: P326
- Tests: PeerClientTest, clients/why_does_not_ask_again.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A proxy gives one 429, in a node's own words, to `POST /why`. The command exits with 4 after about a second of its 30. `Prover` gives such refusals under load.
- **Cause:** `PeerClient.why` uses `Copies.read`, and only `QueryCall` has the `Backoff`.
- **Fix:** put the pauses round every read that has a deadline.

## Fix

`why` and `explain` ask again by the same `Backoff` as a query, with the time that is left.
