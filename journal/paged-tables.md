# Tables that outgrow the heap

## The problem

A member's 5,000 products have about five million parts, and the asked node has 768 MiB for requests. So a portfolio was [asked in ranges](sliced-portfolios.md), each of which walked the shared parts again.
At full size that multiplied the work by four or five, and no portfolio finished.

## Where the parts lie

| option | outcome |
|---|---|
| Mapped files, as [the design](one-walk.md) said | Not built. A page that the disk can't give halts the JVM, and one that hangs stops every thread at the next safepoint. [We had removed all mappings for that](no-mappings.md) |
| The old spilled set, with a system call for each row | It took twice as long as a mapping, and served only one set |
| **Pages of 8 KiB on the heap, which a clock evicts to the request's file** | Chosen. A view of a row stays valid with no copy, since an evicted array is only dropped. A failing disk is an exception, and a checksum catches a changed page |

A walk numbers its parts as it finds them, so most arrays are written and read in order. Only the hash table is not, and it stays in one piece while it fits in a fifth of the memory.
