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
