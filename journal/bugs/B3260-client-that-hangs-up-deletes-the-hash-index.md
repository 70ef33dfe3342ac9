# B3260: a loader that hangs up deletes a hash index file of the peer

- Status: mended
- Promises: P54
- Tests: SharedFileTest, contracts/client_that_hangs_up_deletes_the_hash_index.py

## How it showed

An independent review of the code against outside contracts found it at 55954b78.

- Steps: close a dry run's connection during its checks, at a peer whose file is not all in memory. Queries then read RocksDB until it is rebuilt.
- Cause: `Exchange` interrupts the thread, the JDK closes the shared `FileChannel`, and `RocksSnapshot.readHashIndex` takes that for damage.

## Fix

A hash index reads through `SharedFile`, which opens the file again when an interrupt has closed it, finishes the read, and leaves the interrupt for its caller. It costs a look at the thread's flag for each read from the file.
Cancelling by a flag was not built: every wait in a load would have to look at it.
