# Records for rules that list a part or call it, but not both

## The problem

A subgoal had a record only if its calls were exactly its answers. A member that lists a raw part without asking what is in it, or hides its own sub-assemblies, sent such parts to the tables. That opened a site, and could not be kept or confirmed.
On a workload with such rules, 0.4.0 was no faster than 0.3.0. [Certifiers](certifiers-on-the-walk.md) were the other cause.

## What we built

**A call of a record can be marked as only listed.** The mark is bit 24 of its peer, so the records of usual rules keep their bytes and their tokens, and an old kept file is still right.
An origin of 0.4.0 is never sent or confirmed such a record. That holds even if it has gone back a release with marked records in its file.

**An unlisted call that stays at its peer is folded in.** Its answers and calls become the record's, so its number never leaves. An origin of 0.4.0 can read such a record.

The first patch had both, and passed every test that there was. Reading it showed five faults:

| fault | mended by |
|---|---|
| A supplier with no `source` at all, which is a good reason not to call it, refused the visit. Each audit then took a second attempt | A peer that exports the second relation serves a subgoal that is only offered |
| A peer that answered an offer, and later refused the call, made the query start over with no walk | Only the call is undone |
| If N parts share an unlisted assembly of M lines, their records have N × M calls, where tables send N + M | `FoldedCalls` hands the peer to the tables once most folded calls are repeats. A record with at most 64 is not counted |
| Numbers that the origin's own rules only listed were charged as guesses, and a visit charges nothing | Such a record goes to the tables, unless the origin's stored bills have those parts |
| The mark was bit 20, and a walk allows peers up to 2²⁴ | Bit 24 |

That guard counted only answers. An independent test found [an assembly that costs much and lists little](bugs/B3860-shared-unlisted-assembly-is-read-for-every-part.md), so `FoldedWork` now bounds the repeated fuel too.

**Large records are cached.** The bounds were 32 KiB and 1,024 lookups, and are now above what a record can have. A result that many subgoals share still passes on only 1,024 lookups, or each of their entries would take 32 KiB.
`RecordFinderTest` shows one miss where there was one for each query. We did not time that.

## What it gave

[The lines](results/rule-shapes.txt) are from seeds that nothing was tuned on. No answer was wrong.

| counted at 400 nodes, on three seeds | frames | median, ms |
|---|---|---|
| usual rules | 844, 812, 846 | 381, 341, 380 |
| a fifth of the members skip their raw parts: before | 966, 926, 974 | 415, 375, 402 |
| after | 846, 813, 845 | 385, 341, 368 |

| ms of CPU for an audit on 12 nodes, in turn, on a busy machine | before | after |
|---|---|---|
| usual rules | 4.3, 5.5, 4.1 | 4.8, 4.7, 5.1 |
| all members skip their raw parts; the same rows | 6.5, 8.1, 7.1 | 4.8, 5.9, 5.7 |
| all hide their own parts; half the rows | 5.2, 6.4, 7.9 | 3.6, 3.7, 4.7 |

Certifiers opened sites in both columns. The usual rules allocate 2% more there, in asks that the benchmark has no keys to seal. Their times differ by less than one build does from turn to turn.
A rule that skips reads a fifth more facts than the usual one. Folding reads 8% more than tables did, since shared assemblies are read again.

## What stands in the way

**An unlisted call to another peer still opens sites.** On real nodes, with a twentieth of the bought parts unlisted at a sixth of the members, sites and tables are still [a tenth of the CPU](judging-own-rules.md). We built neither of these ways:

| way | why not |
|---|---|
| The origin walks the part under a pseudonym | It would learn how many unlisted parts an assembly has, which are shared, and what is in each. Today it sees only their union |
| The calls ride sealed, as those to certifiers do, and the callee answers with one record for them all | That keeps the secret. But nobody could drop a repeat, since a node may forget and the origin can't see. A loop of unlisted parts would need a bound on depth, and then start again in the tables |

**A part that is only listed is not kept,** since a kept record has both halves. A repeated audit calls such parts in one more round, and a later night fetches their evidence again, as it did from the tables.

## Tests

`RuleShapesTest` compares 300 random consortia with a plain search, through changes of rules, kept tables, and wire versions 19 and 20 in turn. It has a test for each of the first four faults, which failed with the mend taken out.
