# Recalls and screening

## The problem

A mill could only revoke a whole part number, which failed all 25 products in a trial. A screen in one's own rules said "Complete: 0 rows" when nobody had declared anything.

## The design

Each form is one pulled walk. A subgoal of `recalls` is a part and a lot, and one of `screen` is a part. Its record has the lines that no input matches, the inputs, the notices or declarations, and the part's basis.
The origin makes a graph of the records, marks edges with findings, and climbs from 64 findings at once to the starts. Findings sit on edges, since the supplier's name, the lot's spelling and a buyer's notice all belong to the edge.

| question | options | chosen |
|---|---|---|
| Where do the walk's rules live? | Written in the standard rules, with exports of their own; or derived | Derived, with the narrowest of the exports of `source`, `component` and `evidence`. A written public export would have opened the bills of every member that had narrowed them, at its next `rules upgrade` |
| One export, `exposure`, that recurses and gives notices, as first sketched | | Rejected by argument. Each start would pull all its notices through every tier, and the origin could not tell a silent part from a clean one |
| How is a lot found without regard to case? | Scan the part's lots; store capitals; keep a table of spellings | The table, `lot_spelling`. A scan is quadratic in a part's serial numbers, and capitals would change what users loaded. A member that derives `lot_input` by rules must give capitals, or such a lot counts as untraced |
| A supplier with older rules | Stop there; or follow its bill | Follow it, and make each of its parts `unknown`, so that deeper makers' notices are still heard |
| A non-member's part with no bill | Known, as in `where-used`; or unknown | Unknown, since `upstream` gives it `unknown_contents`. Its buyer closes that with `raw` |
| The basis | From `evidence`; or from `basis` | `basis`, which reads no certificate and asks no certifier |

## What was wrong at first

- **Neither form was pulled,** though every answer was right. The query lacked the rule that makes a row of each reached part, and without it the engine drops the second call at a private start. All 858 calls of the demo's recall went through tables.
  A test of the guess budget showed it: an honest recall was refused. With that rule, all 286 subgoals have records. `TraceCommandsTest` keeps that check.
- **An untraced lot read all the part's inputs:** 18 million facts for 6,000 lots. The skip scan needed a tie between two indexes to go its way, and both lookups in one rule, since a stored relation is applied before a derived one.
- **A derived relation had no proof.** Those that `why` cites now have one, and their private helpers are withheld.
- **The random test found** that a member listed in `outside` hid that its buyer had not upgraded, which gave a needless `undeclared`.
- **A buyer's own input lots counted as guesses** when it called their maker directly, and the maker traced none. The origin now vouches for them. A first test of this, with a supplier that exports by name, passed without the fix, so the test makes those calls itself.

## What it costs

The goal is 1.5 times a portfolio of as many parts. **Both forms miss it.**

`bench traces` asks about 5,000 products of Keelworks, with 137,055 parts. Their 100,000 serial numbers contain 325,453 lots. Seed 907, which nothing was tuned on; 8 peers on two nodes, on four cores of a busy machine.
These are µs of CPU for each part or lot, in the last two passes of one run each. Every row of a screen and a recall was checked. The portfolio's own figure moved by a fifth between runs, so small differences mean nothing.

| | `portfolio` | `screen` | `recalls` |
|---|---|---|---|
| nothing cached or kept, with the first rules | 11.5, 11.1 | 27.7, 27.4 | 37.2, 39.3 |
| **the same, now** | 9.2, 9.3 | 25.2, 21.7 | 26.0, 28.7 |
| kept tables, with the first rules | 4.3, 6.1 | 6.8, 10.7 | 12.1, 13.1 |
| **the same, now** | 5.6, 6.3 | 12.3, 10.2 | 14.5, 16.7 |

So a screen costs about 2.5 times a portfolio at first and 1.8 later, and a recall 3 and 2.5. A first recall became about a tenth to a quarter cheaper, and a later one no cheaper.

- **The starts were worked out in the general tables,** which took a quarter of all samples: the query offered each start's own row, and only a walk's calls are visited. Now a start is a lot with a space before it, which leads only to itself. The tables' share fell to a tenth, and starts' records are kept too.
- **The calls, the packs and the notices each worked out a lot's contents,** since rules share a call only if they use the same columns. One relation now serves all. A recall reads 3.1 million facts, and read 5.4.
- **A screen looked for every part's suppliers,** though only a part with no declaration needs them. We could not measure that gain by itself.

**Wrong guess:** that RocksDB's seeks were the cause. They were 7% of all samples, and lookups of every kind a fifth.

What is left is flat. A lot's record has twice a part's lookups: one for each line, to see whether an input matches it, and for lot `*` one for each input that was ever used.
At the origin, `LotGraph` numbers each lot again, though the walk has done so, where a portfolio shares [the walk's table](one-table.md). To share it is the next step.
A table of the inputs that a part has ever had would spare a screen most of its lookups. We did not build it, since a member that derives `lot_input` by rules would then hide an input.

## An independent check

[The form check](../acceptance/form-check/README.md) has a model that was written from the interface and the manual before its author read this code. On real nodes it compared over 11,000 answers of five forms, with and without kept tables, and found no false pass.
Each difference was the model's. In an incomplete answer a part is in doubt until something raw is seen inside it; a stranger's part is a settled finding; a product is spared its own loop; and a non-member's part is judged by the audited product's lines.
It caught both bugs that we planted in the table of tokens: to ignore a row's days, and its other lookups.

A planted bug, by which a buyer's notice did not count, failed 4 of the first 30 random consortia.

## A buyer's declaration under its own name

A review found a false pass. A buyer declared lead in a non-member's part, but gave its own name as the maker. The non-member's `*` then covered the part, and the lead was never seen. The plain model had the same gap.
To refuse such a row would stop a reseller, whose customers need it. To count it for the non-member's part would let a clean one hide silence. So it only keeps `*` from covering the part, which is then `undeclared`.
