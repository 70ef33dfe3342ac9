# One comparison for audits, recalls and screens

**The problem.** `Alerts` compared recalls and screens by rules of its own, and an independent test found seven ways in which it differed from `Comparison` (B3067 to B3073). The invariant is one for all: nothing is told as resolved that is only out of sight.

Each form's rows are now `FindingRow`s, and `Comparison` takes them all. `Losses` says since when a part's contents are unknown, and `Sight` whether that can hide a use that has gone.

## Whose losses count

| option | what became of it |
|---|---|
| The form's own `unknown` rows | What `Alerts` did. Under old rules every part is unknown, so a loss does not show (B3068) |
| The portfolio's alone | It never reaches a part that only a shipped lot has, and does not see a maker go back to old rules |
| Both, and a part that only the form has counts as lost | Our first version. The random test failed on one of its first six seeds: a new tape in a spare held a withdrawn notice for good |
| Both, and `FormerBills` decides for a part that only the form has | Chosen |

## Did this number ever have a bill here?

Asking the buyer by number misses a member's assembly that moves to a broker (B3420), and counts as guessing (B3421). Asking every member is guessing.
One plain query over `source` for all products would put a whole portfolio into the general tables; we did not measure it. So the product's own `upstream` is repeated at the earlier versions, which is the best-tried walk that there is.
Asking only when a finding leaves would save most of those audits. But versions are kept for 30 days, and a finding with two uses in one product may lose the second much later.

The state has each audit's versions together, and no longer a list for each member, since a walk needs versions that went together. A question that fails stays in the state (B3520).

## What is still held, or missed

- A use is held if *any* part of its product has lost its bill, since rows do not say which part was inside which. It is listed as out of sight.
- A non-member's part that a lot gains, and no bill has, counts as lost, since no audit has its past.
- A part that comes back from a broker under another number is a new part, so what was in the old one is resolved.

## The test

`RandomNightsTest` changes a world of true bills and defects, of which lost bills, brokers, old rules and outages hide some. A reader of the digests must go on believing each use whose way was once seen and is still there, and must believe exactly the truth whenever nothing is hidden.
One of 60 further seeds found a false pass in our first version. That took a screen's finding for mended if an audit still reached its part, though the audited product was no longer sold, and so was in no screen. `Sight` now screens that product too.
