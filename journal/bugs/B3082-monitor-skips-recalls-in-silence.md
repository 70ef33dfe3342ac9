# B3082: at a peer with the rules of 0.3.0, the monitor skips recalls in silence

- Status: open
- Promises: P185, P378
- Tests: clients/monitor_skips_recalls_in_silence.py
- Kind: answer
- Symptom: At a peer with the rules of 0.3.0, the monitor skips recalls in silence.

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Upgrade the nodes and the monitor, but not yet the peer's rules. A supplier recalls all of a part. The digest is complete, and says "no change". `peerlog recalls` refuses, and says what to do.
- **Cause:** `Monitor.trace` returns if the query for topics is `invalid`, or if the node lacks the forms.
- **Fix:** say in each digest that recalls were not asked, and why.
