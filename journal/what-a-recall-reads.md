# What a recall reads

Independent tests of 0.4.0 found that `recalls` and `screen` passed falsely on over thirty kinds of honest data, and ended with `limit` at a member's real size. This page has the reading side. [The writes' side](unread-rows.md) is apart.

Two things bound every choice. A fix must reach a peer that keeps the rules of 0.4.0, so it can have no new table. And nodes of both releases ask each other during an upgrade, so a record keeps its shape.

## Keys

`Folding.keyOf` is ICU's NFKC_Casefold, with the four forms of I as one. A lot still *travels* as `upper(trim(…))`, and whoever compares it folds it.
**First thought:** send the folded key. A maker on 0.4.0 would then have missed `Guß`, which it finds today, so the upgrade itself would have made false passes. Two spellings are now two subgoals, and the origin joins their findings.

| how to find a lot by its key | |
|---|---|
| A table that the gate fills, as in 0.4.0 | Three bugs came of writes that passed it by |
| Seek through the sorted index for each possible spelling | Never stale, but about 30 seeks for a lot, by our count. Not built |
| An index with versions, like the others | It would change the schema on disk and the checkpoints, which 0.4.0 must read. Not built |
| **Entries that only say where to look** (`Spellings`) | They need no versions, since the real index is then read at the query's version. A lot that is its own key has none |

The entries are saved in the write that saves their facts. The record of progress bears a mark, with Unicode's version in it, and any write by 0.4.0 drops that mark. A store that opens without it makes the entries anew.
The rules just say `fold(Lot) = Key`, and the compiler narrows the lookup before it, so no answer depends on the narrowing.

`lot_spelling` is still filled, though nothing here reads its spellings. A replica on 0.4.0 does, and would pass falsely without them.

## A maker's names

The maker gives a declaration under each name that a bill can have for it, and as an expired one under all but its own. So the origin still matches one name, and an origin on 0.4.0 gains too.
To match at the origin would have been shorter, but a 0.4.0 record does not tell a buyer's own row from its `*`.
Notices are matched at the origin, since the asker's own may name the non-member behind a reseller. So a record lists those non-members.

A part that a member buys from another and sells on contains the same lot there. That tells whom it buys from, so it holds only if it offers the number: it ships it, or lists it in `product` or `raw`.
If it has that number from a non-member too, `raw` is not enough, or each dual source would get the other's findings.

## Groups

Each lot's record had all its untraced lines: 20,000 serial numbers of 300 lines did not finish in 30 s. They now share a *group*, which is walked as a part with a tagged number, and whose lot lists the traced lines.
**Rejected:** a tagged lot of the real part. An origin on 0.4.0 would have shown it in rows. A tagged part has no notice and no gap, so that origin passes over it. Bills of up to 16 untraced lines are as before, since a group is one more subgoal.

## Lines that have left

| | |
|---|---|
| Give each earlier lot a row of `lot_input` | A million rows for one changed line, and the next sync drops them |
| Compare the shipment's day with the change's | An input has no day, and a day may be loaded late |
| Read the store's old versions | They are forgotten after a while, and `forget` must work |
| Copy each lost line to all assemblies above it | Wrong where a lower lot traced the line |
| **Number the changes, and mark each later lot** | A lot with no mark contains the lines, so a write by 0.4.0 errs on the safe side |

The rows lie in `lot_spelling`, the one table of 0.4.0's rules that the node keeps, guards, and can put three texts in. That is ugly, and should move when those rules are no longer in use.
**First thought:** a group for each part and age. With a change every night that is a thousand for each assembly. So a write marks the assemblies above a lost line, and a group exists only for a change that touched its part.
**Found by an existing test:** a replaced part soon leaves `raw` too, and every earlier lot was then `unknown` for good. So the write notes that its contents were known.

**Wrong guess:** that the order of writes tells a lot's age. An independent test loaded shipments and inputs late, and they passed (B3581, B3586). A mark is now the earliest of three bounds: the write, the shipments' days, and the lots that it went into.
**Another:** that a peer with no lots needs no history. Its customers name its lots (B3580).

Lot `*` has no lost lines, as the interface says, or no later lot could ever be clear. So a buyer that does not trace another member's assembly still misses what has left that assembly's bill.

## One history for every change

A reading of the fixes found five more ways past the history (B3515, B3516), and each was a second place that decided what a change is. The invariant is now: **whatever a write takes from the lines or sellers that the recall's own rules give, `BillHistory` keeps, and a lot is clear of it only by a mark.**

An entry of the log has either rules or facts, so an install can't save its lost lines with it.

| how an install keeps its lines | |
|---|---|
| An entry with both | A replica on 0.4.0 could not read it. Not built |
| Refuse the install | A line in a rule's text could then never go. Not built |
| Keep a copy of the derived lines at each write of facts | Two installs in a row pass it by. Not built |
| The rules, then the lines | A crash between them clears the lots. Not built |
| **The lines, then the rules** | A crash between them keeps a line that is still there, which changes no finding. The rules are stale if a lot was marked between. A retry with `if_version` then gets 409, and must read the rules. A first version refused that pair, which broke P303 (B3883) |

A late input takes its age from its assembly's lot, which had no mark unless a change had touched its part. Taking such a lot for the oldest would have made lasting false findings wherever shipments are loaded before inputs. So every lot is marked once its peer has had a change, and the third row below is the price.

One core and 2 GiB for each of two nodes, on a busy machine. These are the primary's seconds of CPU in each run.

| | with lookups | with merges |
|---|---|---|
| taking 500,000 of a million lines away. Their load took 14 to 20 | 42.5, 38.3, 40.0, 36.7 | 14.3, 13.8, 12.4, 12.5 |
| 500,000 more lots after their part lost a line. The first took 12 to 15 | 38.9, 45.2, 38.6 | 15.1, 16.5, 14.9 |
| the same after another part lost one | 9.8, 17.5, 13.6 | 15.0, 18.8, 14.5 |
| `recalls` of those million lots in small letters: their part, and another | 142 and 101 | 143 and 101 |

The raw lines are in [results/lost-lines.txt](results/lost-lines.txt).

**Wrong guess:** that lost lines were slow for their lookups in the store. Those were 14% of the write, and lookups among its own removals were 63%.
A line that a rule ends by the date leaves with no write, and is not kept.

## Tests

`WorldTracesTest` builds real lots from real parts for four nights, and has three members write that down in honest ways. All 30 of its seeds failed before these fixes, four of them at a refused topic that the test has since changed.
It replaces `PlainModel`, which had copied the rules' mistakes. The form check's exact model was brought up to date with this code in sight, so for the new rules it shows only that two writings agree.

## What it costs

One core and 2 GiB for each of two nodes, on a busy machine, one run each. The cases in `acceptance/cases/size` generate the same data.

| | 0.4.0, as the bugs were reported | now |
|---|---|---|
| `recalls` of a million serial numbers, of 300 lines | `limit`, even with one line | 64 s. It was 75 s while the starts went through a table of their own. The goal of 60 s is missed |
| the recall of one of them | 4 to 9 s | 46 ms, then 10 ms |
| `screen` of a million parts, where the portfolio takes 16 s, and 2.7 s when repeated | | 18 s, and 4.7 s |
| `screen` of 4.4 million, where the portfolio takes 58 s | `limit` | 87 s, and 73 s with every part a finding |
| `recalls` of those | | 65 s |

These loads were timed on both releases. Each has 500,000 serial numbers in small letters, with an input and a shipment.

| | 0.4.0 | now |
|---|---|---|
| the first | 14 s | 16 s, and 25 s in another run |
| another, after a line has left the product's bill | 9 s | 61 s. It was 98 s while each lot was looked up once for each table |

The second was the price of about five lookups for each new lot, which a merge has since replaced.

**Wrong guess:** that `form__spelt(P, L, W), lot_input(P, W, …)` runs in that order. A stored relation goes first, so each lot read all its part's inputs, and 6,000 lots missed the deadline.
