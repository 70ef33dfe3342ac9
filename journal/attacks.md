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
