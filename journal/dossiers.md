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
| with the origin's half of pulled walks (first round only) | | 6.4 | 9.4 | 3.0 | 164 |
| with records at the sites, plans by shape, and dates written without strings | 1.6 | 4.0 | 9.3 | 3.0 | 53 |
| with one read for each lookup of a record, and the origin's sets filled in groups | 1.5 | 3.6 | 5.0 | 3.0 | 53 |
| with the form's parts numbered in groups | 1.6 | 3.6 | 5.0 | 3.0 | 53 |

Rows three to five are mostly the engine's gains; see [pulled walks](pulled-walks.md). The fourth build's plain answers were *not* equal, which was a bug in the new visit loop, since mended. The last two ran at a load of 130 on 32 cores.
The plain query read 4.4 facts a part at first and 4.0 at last, and ships 3.0 tuples. `expiring` fell from 27 to 3.8 µs, and `quantities` from 40 to 4.6.

The smaller changes are below the noise of the totals, so they are read from profiles, as shares of all the CPU of `upstream`:

| change | before | after |
|---|---|---|
| numbering parts in groups of 32: taking rows apart | 22.8% | 19.2% |
| plans by shape: parsing and planning, on these large audits | 3.4% | under 2%, the least that the profile listed |

Reusing views while taking dossiers apart, and sizing the JSON once, cut what `CostIT`'s large form allocates from 50.0 to 46.2 MB. Small audits are judged on the query's own thread, which was not timed.

Writing dates and CSV without strings, and sharing the portfolio's climbs, were not timed apart. JSON took 0.22 µs a row before the first, and 0.15 after.

**The target of 1.3 times the plain query is missed: it is 2.2 here.** The plain query has become cheaper too, and on three nodes nearly all the cost is for rows. Of the 2 µs between them, 0.7 is taking dossiers apart, which is mostly finding the number of each line's part
(there are three lines for each part). Judging and encoding take 0.45. The engine drops repeats among two rows for each part, one of them long, and the answer has eight columns for three.
The next step was to [give the form the walk's entries directly](origin-rows.md).

These 200 products were a poor sample: most have exactly 20,000 parts, and so seem to lie in Keelworks' largest loop. All figures above are from before [paths](path-tickets.md) applied to the standard rules.
With them, the same audits cost 10.1 to 10.4 µs a part as the plain query and 12.8 to 13.1 as the form, since thousands of links were checked for each. The million parts, which have no loop, were not slower.

## Plans by shape

A small audit spent much of its time being parsed and planned. The part's number is now a slot of the frame, as `today` is, so a form or a short query is planned once for each program (`KeptShapes`).

- Making *every* constant a parameter was rejected. A constant in a second call or in a head is what lets it travel as a continuation, or become a row without the interpreter.
- The first version kept a shape for each peer. Peers with the same rules share one program, so twenty of them pushed each other out of its 1 MiB, and planning was still 20% of a small form. Only a profile showed it.
- For audits of six parts, with a new connection for each, the form cost 3.7 ms before dossiers, and the plain query 1.9. With kept connections, on a much busier machine, they now cost 1.4 to 1.5 and 1.0 to 1.3. The two pairs can be compared only by their ratios.

## A miss, a million parts, and a portfolio

The million parts are a tree with eight lines in each bill, over 30 peers. The portfolio has 5,000 products over five levels of about 100,000 parts, and 1,854 findings. Another `today` makes every record a miss.

| | wait, s | CPU, s |
|---|---|---|
| a million parts, plain: all misses; no misses | 4.3 to 4.7; 1.6 | 6.0 to 6.6; 1.9 |
| `upstream`: all misses | 8.6 to 11.2 | 12 to 15 |
| `upstream`: no misses | 3.9 to 5.6 | 4.4 to 6.2 |
| `quantities`: all misses, once | 10.0 | 13.1 |
| `portfolio`: first; again | 2.0 to 3.0; 0.7 | 2.2 to 4.9; 0.8 |

So the million in 4 s is met only at best, and only when asked again. The origin's one thread takes about 3 s of it. One bill of 200,000 lines took 2 s.

A miss of a dossier is about 5 µs, and reads 4.4 facts where 3.9 are needed. We had expected to rewrite the `evidence` rules. But once a record read each key only once, the profile was flat, and members' stored rules would have gained nothing. So they are unchanged.
`evidence` was exactly six relations deep, the most that ran on the stack, so one layer of a member's own gave it tables. Short rules may now nest sixteen deep. That was not timed.

## Earlier figures

These are from before dossiers. Here the product is a tree in which each assembly has four parts, at 4 peers on two nodes with 512 MiB of heap each. Each size was asked once.
The counts are for 40,000 or 80,000 parts, and 3.75 facts are needed for each.

| form | facts read, as a multiple of those needed | tuples shipped for each part | most parts in a complete answer | fewest that ended with `limit` |
|---|---|---|---|---|
| `upstream` at 534a749 | 1.3 | 1.7 | 450,000 | 600,000 |
| `upstream` with those fixes | 4.3 | 9.4 | 80,000 | 100,000 |
| `quantities` at 534a749 | 1.3 | 7.5 | 80,000 | 100,000 |
| `quantities` with those fixes | 3.6 | 13.5 | 40,000 | 60,000 |
