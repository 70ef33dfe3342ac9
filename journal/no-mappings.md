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

A spilled answer takes about twice as long. The query was `?- n(X), n(Y).` over 1,000 random texts of 40 characters: a million rows of 80 bytes, on heaps of 512 MiB.
The two builds took turns, three times each, on new nodes and four idle cores of an AMD EPYC. These are the client's seconds, as the median and the range:

| | 0.2.0 | 8402eae0 |
|---|---|---|
| in no order | 1.7 (1.4 to 1.8) | 3.8 (3.8 to 4.2) |
| `order by Y, X` | 12.3 (10.6 to 12.5) | 22.1 (20.2 to 22.3) |

So by proportion, the default deadline of 30 s now sorts about 1.3 million such rows, and not 2.4 million. The builds differ in more than this change, and no profile was taken. Sorting runs in memory and merging them would spare the read for each comparison; that was not tried.
The other costs were not measured.

- The system could evict mapped pages, and can't evict these. They were already counted in the node's budget, and are now all taken when a file is opened.
- After a start, lookups use system calls until the background has read the file.
- Damage to a file that is in memory shows only at the next start.
- A row of a spilled set costs a read and a write, and each comparison in a spilled sort costs a read.
- A request that spills holds one file descriptor.
