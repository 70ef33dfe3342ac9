# B3260: a loader that hangs up deletes a hash index file of the peer

- Status: open
- Promises: P54
- Tests: contracts/client_that_hangs_up_deletes_the_hash_index.py
- Kind: operations
- Symptom: A loader that hangs up deletes a hash index file of the peer.

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: close a dry run's connection during its checks, at a peer whose file is not all in memory. Queries then read RocksDB until it is rebuilt.
- Cause: `Exchange` interrupts the thread, the JDK closes the shared `FileChannel`, and `RocksSnapshot.readHashIndex` takes that for damage.
- Fix: reopen after `ClosedChannelException`, as `KeptFolder` does. Better, cancel by a flag.
