# Trying to break it

After the budgets, the owner's key and the new engine had landed, someone who wrote none of them tried for about half an hour to stop a node, lose a write or gain an
owner's rights. The cluster had three nodes with 512 MiB heaps. Reading the code gave the leads. That is a short trial, and no substitute for an independent review.

## What broke

| attack | cause | remedy | test |
|---|---|---|---|
| An auditor's query of 422 bytes stopped the origin. It used a thousand computed texts of 56 KB as peers' names. | Each became an `unknown_peer` entry in the verdict, which no budget pays for. JSON's escapes made it six times larger again. | A name or detail is cut short, and the origin keeps about 1,000 entries. | `LargeValuesTest` |
| Writing 75 facts of 4 MB, and then reading them, stopped the replica. | The change feed kept its last 512 events whole, whatever their size. | It also counts their bytes. | `LargeEventsTest`, `LargeFactsIT` |
| Lookups in 530 MB of repetitive text stopped a node. | The writer of hash indexes chose how many partitions to sort in memory from the database's *compressed* size. | A partition that passes 8 MiB makes it start over with 16 times as many. | `LargeFactsIT` |
| A cluster made by the previous version could not start. | Its directory has no owners. Behind that error was a second: the hash of a token had changed, so every token was refused. | `cluster upgrade`, `authority upgrade`, and token files that are converted as they are read. | `ClusterUpgradeTest`, `KeyringsTest` |

All three crashes were in memory that belongs to no request, and that was bounded by a count and not by bytes. The fuzzer of costly requests had found none of them. Two
need hundreds of megabytes to be stored first.

Two weaknesses can't be mended, and are now in the documents. During an upgrade a node believes the first owner's key that it sees, though it already has data. And if both nodes lose
their data folders, a revoked token from `cluster init` works again.

## What held

- **Costly requests,** about forty kinds: texts doubled with `concat`, rows of 128 long columns of control characters, large parameters, chains of 2,000 rules, long proofs, sorted and CSV answers,
  half a million `as_of` entries, numbers such as `1e999999999`, and 30 backups at once.
- **Disks, under two writers and two readers.** One node at a time was killed, and came back with its own disk, an empty one, one from before the upgrade, one with no commit log, or a backup made by
  the previous version. None of more than 1,300 acknowledged writes was lost. None of 6,258 complete answers, of the latest version or with `as_of`, was stale or wrong. They all
  went through a rule whose expansions may be cached.
- **An owner's rights.** A read-only token, an auditor's, another peer's and a forged proof were refused by every route that changes something.
- **The upgrade.** 415 comparisons of rules and answers, over every version at both copies, differed only for a rule that used `2027-04-04` as a subtraction, which is now a date on purpose.

## What was only read

No hostile member's frames were sent to a real node. Reading showed no way to a private relation or to a poisoned expansion. It did show that a member can make an origin keep a
count for any number of made-up peers, which falls under "A member can exhaust a node" in [SECURITY.md](../SECURITY.md#limits).

Rules that are parsed for an `as_of` query are not charged to it. A hundred queries at a hundred versions of the largest allowed program stopped no node, because admission refused most of them.

## A careless or dishonest supplier

Later, someone who wrote none of [the audit](evidence.md) spent about 15 minutes as a supplier, trying to get a complete audit with no findings for a bad product. That too is a short trial.

| what worked | what we did |
|---|---|
| A middle supplier changed its `source` rule to drop an expired part from an honest, deeper maker's bill. The audit was complete and had no findings. | It is stated, with a query that asks every maker directly and finds the part. `StandardRulesIT` runs that query. The audit itself does not, since it walks the bills again from every part. |
| A bill that named only its own part, or only led round a loop, counted as a bill. | The first is mended. A longer loop is stated, and `quantities` names it. |
| A negative quantity cancelled another member's demand in `quantities`. | Mended: such a part has no total. |
| `import` took a bill that called itself incomplete for a whole one. | Mended: it is refused unless forced. |
| A buyer's rules hid its assemblies from `where-used`. | Stated. |
| `load` only adds, so a corrected file left the wrong certificate in force. | Stated. |
| `expiring` counted a renewal to a standard that the buyer accepts and the maker does not. | Stated. |
| A name with terminal escapes, in CSV that was piped to a terminal, hid the lines after it. | Stated. A table shows them as escapes. |

What is stated is in [the standard rules](../docs/standard-rules.md#what-a-dishonest-supplier-can-still-do). The first is the worst, because it puts an honest member's name on a pass that hides a finding.

## A hostile partner, and a hostile administrator

A tester who wrote none of the code spent about half an hour in the place of a member's node, with its key, and sent real nodes frames on the lanes for replication and tokens. Reading the code gave the leads.
Each attack that worked did so twice, and a control without its trigger passed. This section records what was seen then, and not what has been mended since.

| what worked | cause |
|---|---|
| A member gave its replica 20,000 tokens, sent 20,000 questions of 13 bytes about them, and hung up. Another peer's token on that node still worked 90 s after its revocation was sent. | One thread with one queue handles every peer's tokens, and each question sorts a whole list. |
| A checkpoint had one fact of 512 KiB, which was removed and added in each of the last 256 versions. Four queries of it at once ended a node with a heap of 512 MiB. One alone did not. | `Scan.fill` checks its bounds only between facts. |
| A checkpoint had one fact that came and went in 10 or 20 million versions. While four clients asked for it, half or all of another peer's queries got 429. | The same loop spends no fuel, and can't be paused. |
| A member with 16 replicas on one node sent each a frame of 10,000 changes of an index, and hung up. Another peer's write got no reply in 45 s, and SIGTERM ended in a halt. | All copies share 16 threads, and a copy keeps one until it has applied all that has come. |

These did no such harm:

- **A lying replica.** It described its log in seven ways, before and after a restart of the primary, and sent a forged entry and a checkpoint after each. The primary's log never changed. Some lies put it in `conflict`, which [SECURITY.md](../SECURITY.md#what-a-replicas-host-can-do) allows.
- **Another peer's log.** A member that shared one peer with a node knocked, said hello, fetched and asked for a handover in another peer's name. It got no frame about that peer.
- **785 small checkpoints,** all but the first with one or two bytes set at random. 682 were refused, and 103 were served and queried. The node's other peer then answered and took a write.
- **An entry with 40 billion rows of no columns** was refused within a second.
- **Directories signed with the authority's key** were refused if they moved a replica, swapped the roles, changed the partner's key or address, swapped two peers' numbers, changed the owner's key without a signature, or named a peer `../acme`.

Two things were seen once, and not followed up. Reasons for leaving a meeting, of 8 KB each, added 16 MB to the node's log in 12 s, in 1,994 lines, none of them forged.
And a signed directory with the peer number 2,000,000,000 ended the node with OutOfMemoryError. It had been put in the node's folder, so the next start failed too.
