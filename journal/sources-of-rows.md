# Every row has its sources

## The problem

At a82eeb51, `imported` recorded which documents gave each line of `bom`. For `part`, `raw`, `product` and `outside`, a sync and an import each guessed from what the last write had left.
So the same document, imported twice, turned a finding into a pass (B720), and a product left the portfolio in one order of steps and not in the other (B735). B617, B660, B721, B722, B732 and B742 have the same cause.

## Where the sources are kept

None of the rejected options was built or measured.

| option | |
|---|---|
| a new relation in the standard rules | Rejected. A peer keeps its rules until its owner upgrades them, so the guesses would have had to stay beside it |
| a row for each list, number and document | Rejected. It repeats what the document's lines say, needs a migration, and lingers when those lines are removed |
| **work a document's rows out from its lines, and record only the rest, in `imported`** | Chosen |

The rest is four things: that the files do not give a row, that a document calls a part empty, that a product has a document with no lines, and whose bill is left when an import drops its last purchase. We first guessed that last one, and two older tests showed the guess wrong in both directions. Each is a row of `imported` with no part.
No rule and no format changes, and a document of a82eeb51 keeps its lines, parts, product and suppliers with no migration. Its word that a part is empty was never recorded.
We thought of adopting such rows at the first sync, but they can't be told from rows that the files have just dropped. So they count as the files', which errs towards a finding until the document is imported again.

## Where order still matters

`RandomSourcesTest` checks that a repeated step changes nothing, whatever the sources say. Where they agree on shared bills, it also checks the facts against a model that knows only each source's last word. These are the exceptions, and what forces each:

- **An import removes nothing from `part` or `outside`** (P176). That contradicts "the facts depend only on the last word", and the promise won. A dropped part stays listed until that list is synced, and the test allows such orphans.
  It stays raw too while nothing has it, or a peer with no list of products would get a finding for it. A document that has it again decides afresh.
- **A product's first document replaces the files' bill** (P175), while files that come later add to it. After that, dropping a line that only the files gave needs `--force`. At a82eeb51 the two took turns, and the audit passed after each import.
- **A component that is only named keeps its bill** (P176), and so does a dropped one that another product has.
- **An imported bill stays whole** when the files have no line for it, also with lines that only they gave (B722).
- **`load` only adds.** If it lists a part that a document has made raw, the part leaves `raw` at the next sync.
- **A bill overrules "empty" for good.** Generators call every leaf empty. If the files later drop the bill, that must be a finding and not a raw part.

Listing an imported product only while it goes into nothing would depend on order, or would let a sync take a product out of the portfolio. So every document's product is listed.

## What it costs

- `imported` has one more row for each part that only documents list, and two more for each raw one.
- `sync --force` was the way to retire every imported product at once. Retiring one now takes `POST /facts` or a forced `PUT`.
- An import with a new number reads the peer's whole `bom` and `part` once, to look for look-alikes. Before, one with a new product read `part`.
- The command sends two new fields, which a primary of 0.2.0 refuses.
- Under the rules of 0.1.0 nothing is recorded, so an import removes no dropped component's bill and no row of `raw`.
