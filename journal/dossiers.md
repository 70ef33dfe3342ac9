# Dossiers: a form that costs what the plain query does

## The problem

Members ask the audit as the `upstream` form, and it cost 2.3 to 10 times the plain query. It walked `source` twice. Every part then came to the origin, which called its maker to learn whether it had a bill, and again for the lines and their count.
Those calls had been added so that a supplier can't hide a line ([B26](bugs/B26-supplier-hides-a-part.md)), partial evidence can't pass (B27), and a silent maker's part keeps its row (B41). They also made large audits run out of memory ([B129](bugs/B129-large-audits-end-with-limit.md)).

## The design

There is one walk, whose second call is `form__dossier@Maker(Part, …)`. That gives one tuple, with two *packs*: all the part's rows of `evidence`, and all its lines, each as one text.
Packing is an aggregate, so it has a value only when its rows are complete, and no counts are needed. Two different tuples for one part are a conflict. The origin numbers each part once, and keeps evidence and lines in arrays of ints.

- **The relation is derived from each peer's stored rules,** so nobody has to install anything, and a member's own rules count as before.
- **A pack is sorted,** so that both copies of a peer give the same bytes, and a query that starts again finds the same rows.
- **A text holds 8 KiB,** or about 300 lines. Beyond that the pack is the number of rows, and they come as tuples of their own.
- **Exports.** A dossier has the export of `evidence`. If `component` is narrower, now or at the version that is read, the maker gives a *sparse* dossier, and the origin calls `component` for that maker's parts alone.
  `plan.RowShortcut` lets every other answer become a row without the interpreter.
- **`expiring`** adds the maker's standards to the dossier. A maker whose rules depend on the day gives the sparse one, and is asked about each day as before.
- **`quantities`** was left-recursive. It is now a walk along `form__inside`, which follows `component` by tail calls.

## What was rejected, and wrong guesses

| option | why not |
|---|---|
| The design's prototype, with a tuple for each line and two counts | It measured 2.2 times the plain query. Its rows and counts survive as the way for long bills |
| Walking by the dossiers' own lines, without `source` | A member's own rules for `source` would be ignored |
| Letting the maker's rule check `component`'s export against the origin | A third peer could then call it in the origin's query, and read the lines |
| Walking `source` for `quantities`, as the design suggested | `FormsModelTest` failed on 3 of 60 seeds: a supplier whose `source` hides a line took away totals that had been exact |
| Taking a line as reached when its maker is silent, as the prototype did | An assembly could pass in an incomplete answer and fail in the complete one. Such a part gets its row, but does not count as reached |

One thing is lost. If a maker's `evidence` waits for a peer that is down, none of it comes, so the part says `no evidence from its maker (incomplete)` where it could say that it had expired. It is a finding either way.

## What each change gained

Three one-core nodes with 60 peers and 2 million facts of Keelworks (seed 515), under the standard rules, on four cores of a shared machine. The same 200 products, of 16,335 parts on average, were asked in turn as the plain query and as the form, warm and with no writes.
Figures are the nodes' CPU without the JIT compilers, in µs a part, and vary by about 10% between rounds. The first 60 answers of each kind were compared between builds, and were equal.

| build | plain | `upstream` | facts read | tuples | bytes |
|---|---|---|---|---|---|
| before | 2.3 | 24 | 22.5 | 15.7 | 410 |
| dossiers, on the engine without pulled walks | 2.5 | 6.5 | 9.4 | 3.0 | 174 |

The plain query reads 4.4 facts and ships 3.0 tuples a part.
