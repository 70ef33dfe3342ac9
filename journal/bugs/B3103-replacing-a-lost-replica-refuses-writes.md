# B3103: replacing a lost replica of three refuses writes for half a second

- Status: open
- Promises: P129
- Tests: forms/replacing_a_lost_replica_refuses_writes.py
- Kind: operations
- Symptom: Replacing a lost replica of three refuses writes for half a second.

## How it showed

An independent record of clients' requests under faults found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** a peer has three copies, and is written every 5 ms. Kill a replica, and writes go on. Sign for the primary, the other replica and a new node with `--former-is-off`, and install that at the primary.
  For about 0.5 s every write gets 503, "writes wait until the other copy has answered under the latest placement". They are refused, and do not wait. In the records, the other replica also gave 503 to two queries.
- **Cause:** `CopyLifecycle.reassign` ends the epoch, and the primary takes no write until its roll call has ended. The time is that of `retryTicks` (5 of 100 ms), so the first question is probably lost at a replica that has yet to get the directory, and is repeated only by `Stamping.tick`.
- **Fix:** hold writes for a few seconds during a roll call that awaits only the present copies, as behind a large write. Ask again as soon as a partner shows that it has the placement.
- **Seen:** at 3 of 3 replacements in the case, and 4 of 4 in the records.
