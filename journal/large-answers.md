# Answers larger than memory

## The problem

An answer is a set, so its origin must remember every row that it has sent. It also holds the lines that its client has not read yet. Both were on the
heap, so an answer of a few million rows ended with `limit` on a small node, although the peers that produced it each held only a small part.

## The options

These were weighed by argument. Only the last was built.

| option | why not, or why |
|---|---|
| Keep only a hash of each row | A collision would drop a row from an answer that says it is complete. |
| Don't look for repeats where there can be none | There nearly always can be: a second attempt after a fault finds every row again. |
| Partition the later rows into files, and drop their repeats at the end | It is the textbook's hybrid hash, and needs little memory. But no such row can leave until the query is over, and the work at the end falls outside the deadline. |
| Make the engine wait for a slow client | The query's tables at every other member would wait too. |
| Go on with the same hash table in memory-mapped files | Rows still stream. The page cache decides what stays in memory, so it is fast for as long as the machine has room. |

## What was built

A `MemoryAccount` can hand out memory that is backed by a temporary file. Once a request holds an eighth of what one request may have, `DistinctRows` puts
further rows there, and `Spool` puts further lines there. The owner's `request.spill` bounds the files of all requests together, and the node always leaves
1 GiB of the disk for its store. When there is no room on disk, the heap is used as before, so a request that fills the disk does not make any answer fail
that would have fitted in memory.

The spilled table has 64 partitions that double one at a time, so that growing it never stops a worker for long. A file is filled with zeros before it is mapped,
because a full disk would otherwise be a fault in the middle of a write to memory.

A peer that is asked for a very long range of a stored relation no longer keeps a table of it, since stored facts have no repeats.

`RunawayIT` asks for a million rows, each found twice, from nodes that have 32 MB for requests. It gets each row once.

## What is left

Tables at the other peers don't spill. A recursion keeps about 60 bytes for each part that it reaches on each node, and a join keeps its inputs. A sorted answer
without `limit`, and an answer as CSV, are held on the heap. We did not measure the rate once the files outgrow the page cache; each new row is then a random read.
