# Rows that no recall or screen reads

## The problem

A notice, an input or a declaration gives a finding only where a walk meets it. So one that matches nothing looks like good news.
Release 0.4.0 judged only the rows that a write added, and only by their part. An independent test made a recall or a screen pass in some twenty ways with honest files ([B3154](bugs/B3154-respelt-part-leaves-its-notice-behind.md) and those beside it).

## The decision

**Judge subjects, and not rows.** A subject is a part and a name for its maker. `TraceSubjects` gives those of the added rows, and those of the stored rows whose part gains or loses a place in the bills, lists or lots.
`KnownParts` says how a walk could come to a subject: by a bill, by a list, by an old lot, or not at all. Three things follow from that one answer, for all three tables.

- A subject that no walk comes to is refused, unless it is a notice for another maker's part.
- A subject with a twin that is reached in a stronger way is refused, unless the twin has the same rows. This catches a respelling while a stale list, or last year's lots, keep the old number alive.
- A row that was unread before the write is not refused again. So `--skip-check` is needed once.

Twins are those of the revocations: one skeleton, or a pair of the table of parts. A slip of the hand counts only for a new row that matches nothing. For a stored one it would refuse `PIN` giving way to `PIN-B`, which is the usual step after a recall.

A notice's lot is compared with the peer's own lots of that part. `PrefixSearch` now also searches a later column of an index, so that reads few of them.

## Lines that have left the bills

Recalls come to a lost line through the lots that were made before, so notices are judged by those lines too. Declarations and inputs are not.
A lost line is the weakest way to reach a part, so any twin in use outranks it. It also outranks a twin that is in no bill, since a list does not change what the lots hold.

| how to find a part's lost lines | outcome |
|---|---|
| Read the rows that the walks use | They begin with the change and the assembly, and the table has one index. Each write of notices would sort all of it. Not built |
| A second index | It needs new standard rules, and members under those of 0.4.0 would lack it. Not built |
| **One more row, which begins with the part** | Chosen. A lookup is one seek |

A first version took any notice that a lost line reaches. That undid two refusals: of an own part that gets a wholly new number, and of a non-member that gets a wholly new name. The notice would have counted only for the earlier lots.
So both are still refused: an own part that leaves every list as a new one enters its bill, and a maker that leaves `outside` while the part has another. A part that is just retired is taken.

## Lots that name no lot

`N/A`, `0` and `False` counted as lots that no notice names.

| option | outcome |
|---|---|
| A list of the words for none | It is never whole, and each language has its own |
| The maker takes a lot that it has never shipped for `*` | It would tell a caller what the maker has shipped, which is private |
| Refuse a lot with no digit | Heat codes are often letters alone |
| **Refuse by shape: zeros, initials, bare words, lists and ranges. Take words and lists once the peer has stored such a lot of that part** | Chosen. A member with heat codes skips the check once for each part |

A first idea was to refuse a notice whose lot has another shape than all known lots of its part. A maker that changes its numbering would then have its most urgent write refused.

## What it costs

Two nodes had one core and a heap of 2 GiB each. The peer had a million lines. Each figure is from one run on a busy machine, so small differences mean nothing.

| write | 0.4.0 | now |
|---|---|---|
| 500,000 declarations | 7.7 s | 8.6 s |
| a million inputs and 250,000 shipments | 9.3 s | 12.0 s |
| 2,000 notices for parts that it buys, each with lots | 0.1 s | 2.5 s |
| notices for a deeper tier | 0.6 s for one | 7.3 s for 2,000 |
| 10,000 new lines | 5.8 s | 5.1 s |
| one lot, one line or one notice, in the median | 19 to 26 ms | 14 to 17 ms |

Over 256 new parts that match nothing are compared with all names in one scan. A write of lots reads all the notices of their parts.

## What is left

- A buyer's own batch number, written as `input_lot` with no row that leads on to the maker's lot, looks like any lot.
- Rows that 0.4.0 let through stay, and are not refused on later nights.
- Two spellings of one lot are compared only if a notice has one of them.
