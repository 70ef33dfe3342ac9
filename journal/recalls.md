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

One graph of 100,000 parts in four tiers, with three lines for each assembly, was loaded twice: as part numbers, and as lots of 200 part numbers with 25,000 serial numbers shipped. Two nodes on four cores of a busy machine; one run, asked five times in turn. The rows were counted, and not checked against a model.

| form | first time | the last three | CPU, the last three | facts read |
|---|---|---|---|---|
| `portfolio` | 3.5 s | 0.55 to 0.76 s | 0.66 to 0.81 s | 676,000 |
| `screen` | 2.7 s | 0.92 to 1.03 s | 1.03 to 1.06 s | 526,000 |
| `recalls` | 11.1 s | 0.97 to 1.09 s | 1.08 to 1.23 s | 2,016,000 |

The goal is 1.5 times a portfolio. With records in the cache both are about there, at 1.4 and 1.6 by CPU. **A first recall misses it,** at three times, even though the portfolio came first and paid for the warm-up.
The cause is not measured. Our guess is that a part's lots are too many for the hash index, so that each lot takes four seeks in RocksDB, and that the rules work out its inputs three times.
Keelworks has no lots or declarations yet, and nothing was timed at 100,000 serial numbers.

A planted bug, by which a buyer's notice did not count, failed 4 of the first 30 random consortia.

## A buyer's declaration under its own name

A review found a false pass. A buyer declared lead in a non-member's part, but gave its own name as the maker. The non-member's `*` then covered the part, and the lead was never seen. The plain model had the same gap.
To refuse such a row would stop a reseller, whose customers need it. To count it for the non-member's part would let a clean one hide silence. So it only keeps `*` from covering the part, which is then `undeclared`.
