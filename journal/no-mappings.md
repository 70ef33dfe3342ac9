# No file is mapped

Hash index files and spills were mapped into memory. A page that the disk can't give is a SIGBUS, which the JVM turns into an `InternalError` at some later point of the thread.
In compiled code that was past our `catch`, and halted the node (B800). A page that hangs also stopped whichever thread touched it, even an event loop (B641).

| option | why, or why not |
|---|---|
| Catch the error around a worker's turn | It may strike while a shared cache or a lock is half changed. Not tried |
| Read every bin with a system call | [Measured earlier](read-path.md) at 1.9 µs a lookup, against 0.59 |
| **Read into native memory what was mapped** | A lookup copies from memory as before, within the same budget. Chosen for hash indexes |
| **Plain reads and writes** | Chosen for spills, which exist to free memory |

## Costs

None was measured.

- The system could evict mapped pages, and can't evict these. They were already counted in the node's budget, and are now all taken when a file is opened.
- After a start, lookups use system calls until the background has read the file.
- Damage to a file that is in memory shows only at the next start.
- A row of a spilled set costs a read and a write, and each comparison in a spilled sort costs a read.
- A request that spills holds one file descriptor.
