# Trying leaks and false passes, as a new user would

The problem: the new standard rules, `sync` and `import` had been tested only by their authors, on the inputs that they were given. So someone who wrote none of them tried
other inputs, on two real nodes with default settings, from 7d24b5ef on. The inputs were written for the trial, and are not real exports. Times are from one run on a busy machine.

## Leaks

The peers were made by 8997f7a2 and then given `rules upgrade`. A member with its own tokens and one fastener's number made 534 calls of stored, exported and `form__` relations,
now and at a version from before the upgrade. It also tried `why`, `explain`, profiles, `where-used` with its `.query` and `.edges`, a false `sharer`, rules that call back during
the other member's audit, and its own disclosure log. No reply named another member's assembly. The upgrade kept a member's own rules and a narrowed export.

Two things did work, and still do:

- **Guessing.** One query that builds 100,000 numbers of the pattern `K-#####` listed 500 of 500 products that use the fastener, with quantities, in 1.1 s. Modes stop a dump, but not a sweep.
  The documents say so. A budget of misses for each calling member might stop it, and was not tried.
- **A plain `PUT /rules`** can export a private relation to all, if the peer's program is not built on the standard rules. The command line refuses that.

## False passes

Each of these gave exit code 0 and a clean result for a bad product. Each was mended, and the same input was then tried again.

| input | what happened |
|---|---|
| A ditto mark, or an inch mark after an open quote, in a description | The lines between two quotes were lost |
| An emptied `revoked.csv` | The part passed again |
| A renewed site certificate, or the standard under another of its names | The revocation ended nothing |
| A certificate's column `Status` or `Revoked on` | It was ignored |
| A product that had lost its bill, was on a loop, or was imported beside a list of products | `audit --all` left it out |
| The recalled number, bought from a distributor or listed as raw by a reseller | `where-used` left the product out |
| `Hydrax` in `outside`, vouched for, beside the member `hydrax` | Nothing inside its part was audited |
| An assembly misspelt in both the bill and the list of parts, or with two digits swapped | No audit read its lines |
| The guide's own mapping, which made every type but `assembly` raw | A type `Assembly` with no lines passed |
| A document for `DOOR rev B`, an empty entry for a listed assembly, an SPDX link from a file | The old bill, no bill, or a part fewer was audited |

One honest feed was refused every night: a `sync` after any `import` whose lines the file lacked.

The first mends did not agree with each other. The rules made a revocation end more certificates, while the check on loads still judged by the old meaning, and let such a revocation be dropped.
That meaning is written twice, in `standard.dl` and in Java, so a change to one needs the other. Likewise `import` began to list its product, and the next `sync` took it off the list. Both were mended.

## What is left

- Units are not read, so 500 g and 1 kg of one part total 501.
- Lines inside a part that is bought from a member were not audited if the buyer also listed that number in `part`. See [B350](bugs/B350-lines-inside-a-listed-bought-part.md).
- A `sync` of `part` or `raw` removes the rows that an import put there, which makes those parts findings.
- In SPDX, a build tool's own dependency counts as a part of the product.

## What held

Two members synced random bills, with waivers, revocations, site certificates and non-members, through `POST /files`, while four clients asked `upstream`, `portfolio`, `quantities` and `where-used`.
Each complete answer was compared with a plain model, at the versions in its verdict.

| run | syncs | complete answers | wrong |
|---|---|---|---|
| no faults | 858 | 10,403 | 0 |
| each node killed twice | 682 | 13,400 | 0, and none lacked an acknowledged sync |
| the same, after most of the mends | 733 | 15,360 | the same |

The guess that the forms' joins would be the weak place was wrong. Every false pass came from what a file or a table was taken to mean.

## Why guessing has no fix

These were weighed on paper, and none was built.

| option | why not |
|---|---|
| A daily budget of calls about numbers that the maker does not have | Serial numbers have no gaps, so a sweep of them never misses. And a supplier could spend its customers' budgets at any maker, by listing made-up parts in a bill. |
| A budget of calls, right or wrong | One honest portfolio asks a large maker about more parts than a sweep needs. |
| Answer only a call that comes through a buyer's bill | The guesser writes the guesses into a bill of its own. |
| Answer only for members to whom the part was sold | It works, but the audit is then not open to every member, and a maker must know its customers' customers. An owner who wants that can narrow the export. |
