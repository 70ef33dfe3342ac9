# Audits that rest on evidence

The form has changed twice since. See [B26](bugs/B26-supplier-hides-a-part.md) and [dossiers](dossiers.md).

## The problem

The audit used to be `source(K, Part, Maker), status@Maker(Part, Status)`. Tried as an auditor would, it was complete and had no findings when a maker's rules gave no status for a part, when a bill
was misspelt or never loaded, when a supplier accepted a standard of its own, and when the product's own certificate had expired. Each time, what was absent was taken for a pass.

## The design

Asking "which parts have no evidence?" is a negation across peers, which is costly. So each maker returns a part's status, its certificate and whether it has a bill in one tuple of `evidence`.
The form's query is a union: a row for each part that `source` reaches, and a row for each piece of evidence. At the verdict the origin judges each part by its own standards, and a part with no evidence is a finding.

At first the union had a table at the origin, so every part went to the origin and back for its evidence. That cost about twice the main job. Now a query that only names a union is planned as its rules, and the
call of `evidence` is a continuation: the part goes straight to its maker. If the maker has no answer, its node passes the part to the origin by itself.

That has a price. A maker's *rules* still can't hide its part. But a maker that alters its node's *code* can keep quiet about one of its own parts, unless the origin's own bill names it. Before, the honest
buyer's word reached the origin directly. Such a maker could as easily invent a certificate, so it gains no pass that it could not have had. But an invented certificate leaves a row that can be checked, and this leaves none.

## What it costs

The bounds are twice the facts needed, and 1.5 times the main job's CPU. These are scaled-down runs of [the benchmark](../bench/README.md#the-audit-under-the-standard-rules): 400 peers and 4 million facts, on two nodes
that share two cores of a busy machine, at 60 audits and 100 writes a second. The two systems ran in turn for 12 s each, and the first turn is left out. Every audit was complete and right.

| code | seed | main job, CPU ms an audit | the form | ratio | facts read, over those needed |
|---|---|---|---|---|---|
| before the three changes below | 7341 | 14.2, 14.2, 15.0 | 23.4, 24.6, 22.9 | 1.64, 1.74, 1.53 | 2.01 to 2.03 |
| after them | 7341 | 14.0, 16.5, 13.5 | 18.4, 19.8, 19.1 | 1.32, 1.20, 1.42 | 1.90 to 1.91 |
| after them, on a seed never run before | 88213 | 14.8, 14.8, 13.1 | 21.4, 22.7, 19.4 | 1.45, 1.53, 1.49 | 1.91 to 1.92 |

On the new seed, the bound on facts is met. The bound on CPU is met only on average, at 1.49, which is within the noise, and one turn missed it.

The first run missed both bounds. We had guessed that the union's two rules walked `source` twice, but the planner merges rules that begin alike. A reading of the rules and a profile led to these changes:

- The two rules that tell a bill from a line that names only its own part began with different lookups. Now they begin alike, and share one.
- A tenth of the profile was checking that remembered expansions still hold, since `evidence` rests on more relations than `status`. Most of those are seldom written. The change feed now keeps the newest version
  for each group of relations, and looks a key up only if its group has been written.
- The judgement hashed each part twice, once for its own row and once for its evidence.

They were not timed apart. The first run also had a shorter first warm-up (20 s, against 35 and 25), and its JVMs were still compiling, so some of the gain in CPU may be that.

## Testing

The simulation's random queries had no union of this shape, so its seeds said nothing of the new continuation. They now include one. Two planted bugs, which each lose a part's own row, are found at seeds 170 and 39.
[A person who played a dishonest supplier](attacks.md#a-careless-or-dishonest-supplier) found more, some of which can only be stated.
