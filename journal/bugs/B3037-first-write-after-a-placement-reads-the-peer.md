# B3037: the first write after step 7 of the upgrade reads the whole peer, and all writes wait

- Status: open
- Promises: P304
- Tests: operator/first_write_after_a_placement_reads_the_peer.py
- Kind: operations
- Symptom: The first write after step 7 of the upgrade reads the whole peer, and all writes wait.

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps.** Upgrade a peer of 8 million facts with one more index. Sign for the same nodes with this release's tools. Keep writing single facts.
- **Result.** No write is acknowledged for 25 s, against 0.1 s before. After a swap of primary and replica, at 12 million facts on busier cores, it was 43 s. Queries went on. At that pace the brief's 50 million facts would take over two minutes.
- **Cause.** The placement gives the primary a new key. `EntryCodes.presentSum` then calls `readSum`, which reads every index inside the copy's turn, when the first write comes.
- **Fix.** Work the sum out in the background, from a snapshot, and keep writing under the former key until it is ready. At the least, say so in step 7 and in operations.md.
- **Seen:** 2 of 2 runs. With the same placement from the tools of 0.3.0 there is no such pause.
