# Kept tables at the origin

[Kept tables](kept-tables.md) has the protocol and the supplier's half. [One walk](one-walk.md) left room for this: kept records are a source of records beside the network.

## The problem

Each night a member fetched five million records, of which one in a thousand had changed. A repeated audit took as many round trips as a new one.
The risk is a stale pass, so the rule came first: *a record counts only if its maker has given or confirmed it in this attempt, and only such records decide which parts and peers are needed.*

## The store is not trusted

The design asked for a stored token, one checksum over it and its record, and no overwriting. But the token became a hash of the record's bytes, which the origin can work out.
So a query copies a record out of the store, hashes that copy, and uses that same copy if the maker has the same hash. Damage, a collision of keys, a swapped file or another query's write then only fails a confirmation.
The store has no checksum, no sync, no token and not even the subgoal's name.

| question | choice | rejected |
|---|---|---|
| Where records lie | Files of up to 8 MiB that grow at their ends, read by blocks of 4 KiB through a small cache | Mapped files halt the JVM when the disk fails ([B800](no-mappings.md)). The heap has no room for 500 MB. RocksDB was not tried: a put and its compaction were guessed to cost more than the tenth that keeping may add |
| Finding one | 256 small hash tables on the heap, at about 12 bytes a record, rebuilt from the files at a start | A slot has 34 bits of a key, so about 1,400 of 5 million records displace another, and are fetched each night. Twice the memory would end that |
| Writing | One thread, 50 ms later. If it is behind, records are dropped. With under 1 GiB free, files are deleted | |
| Eviction | A whole file. The day's go first, oldest first, until they are an eighth. Of the night's, one at random | Oldest first finds *nothing* of a night that is too large, since each file goes just before it is read. At 1.35 times the budget, chance finds over a third |
| A quota | A maker with over a quarter of the store evicts only files of which it has a quarter | Refusing it would freeze a full store that has three honest makers |
| Erasing | Its entries are overwritten with zeros, when a record that was kept is denied or may no longer be kept | Erasing at any denial would let one mistyped relation empty the store |

## Two ways to confirm, on one frame

**A needed record goes in place of its call.** The queues, credits, probes and blame see an ordinary call. That is all that a night needs.

**A guess goes ahead of the walk.** From a part that is due, `Guesses` follows kept records for up to 32,768 parts, and each leaves with the next round. Guesses are not in the walk's table, since a form takes that table for its parts.
A visit that has only guesses is awaited by nobody. When the walk comes to need one of them, the visit is entered among those that are out, as if it had made that call.

| what to do when a needed guess is still out | |
|---|---|
| Call it anyway, with the next round | Simplest, but a round leaves without its slowest sixteenth, so nearly every audit would wait one more round trip. Not built |
| Wait a while, and then call | A timer, and a peer that is silent meanwhile is in no verdict. Not built |
| **Await the visit that has it** | Built. A fault of that node from before then is not repeated, so it drops the guesses there |

The design walked the whole store first. For a night that is a second table of five million parts, so a walk with over 4,096 parts in hand starts no guesses.

## One shape

The portfolio's `form__recall` and the audit's `form__dossier` are the same bytes at a usual peer, so they share keys, and the night serves the day. The engine is only told of an alias, and a wrong one costs only time.
`form__outlook` has its maker's standards in each row, so the monitor's second query has records of its own. That doubles the store and the first night. Later nights confirm twice either way.

## Fresh

`"fresh": true` uses nothing, and an audit that is fresh keeps nothing. One with over two minutes still keeps, so a first night that is measured as fresh pays for keeping, and serves the next.

