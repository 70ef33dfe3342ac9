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
