# The Keelworks workload

## The problem

Eight billion facts can't be generated in one place and copied, and a checker can't hold them. So the graph must be a pure function of
(seed, scale, peer, part). That is easy going down a bill of materials: hash the part, draw its components. But where-used needs each
maker to store who buys its parts, and the checker to walk upward, and a hash can't be run backwards.

## Edges that can be computed from both ends

| option | why not, or why |
|---|---|
| Hash each part's components; store only each maker's customers | Where-used would ask every customer about every part: 20 to 400 bindings for each fact needed. No engine could meet the bound. |
| Generate small families whole, and keep one's own share | Every machine does all 400 machines' work. |
| **Number the edges, and shuffle them invertibly** | A peer generates only its own facts, and both directions cost a few multiplications an edge. |

The first two were rejected on paper. In the third, parts lie in 13 tiers, each 0.55 times as large as the one below. The edges that
leave one peer's tier are numbered by a repeating Pareto table of breadths, permuted, and cut into lots: half in house, the rest over
20 suppliers drawn by a Zipf law and 5 occasional ones. A lot is spread over the supplier's next tier, the tier below that, or its
catalogue (one part in 512), which gives the shared sub-assemblies. One thread makes 10 million facts a second as CSV.
Names are scrambled, so related parts are not neighbours in any index, and rows arrive in no useful order.

## Keeping the shape at any scale

With edges spread over a whole tier, an audit at 8 billion facts would be a pure tree, and where-used from a hub would have some 18
million rows (estimated from the tiers' in-degrees). So above 20 million facts the graph grows by *programmes*: separately shuffled
copies, with the same peers and suppliers. Subjects are drawn over all of them. Unrelated facts are more programmes, never asked about.
Below 20 million, the large answers shrink with the graph, and hubs, great loops and the product line do too below about 2 million.

One Zipf law over all subjects would give the top one 8% of the audits, and its size would then decide p99. So the tier (6 to 12, which
is the depth of the bill) is drawn first, and the subject by a Zipf law within it. Origins are drawn separately, so most audits are
asked at a peer other than the maker. 5,000 audits, 400 peers:

| seed, facts | median rows | p99 | largest | mean | meet a loop |
|---|---|---|---|---|---|
| 1, 20 million | 934 | 58,673 | 853,037 | 4,451 | 42% |
| 2, 20 million | 986 | 53,382 | 847,536 | 4,015 | 45% |
| 3, 20 million | 938 | 54,246 | 241,178 | 3,702 | 46% |
| 4, 8 billion | 1,023 | 53,691 | 838,389 | 4,262 | 47% |

The first guess at the breadths gave a median of 2,200 and a p99 of 155,000; they were fitted to these sizes before any engine ran.
`ShapeTest` holds them. An audit needs about 3.1 facts for each row. Hops are 8 at the median and 66 at p99.

## Members' rules

A fifth accept substitutes, a quarter keep in-house parts in `routing` and recurse locally, a sixth grant waivers, and their accepted
standards differ. A tenth keep no certificates and ask a certifier, so their `not certified(P)` is a negation across peers.
The text is in `Practice`, and the questions are in `Ask`: all as a person would write them, with no regard for the engine.

Under the standard rules every member once ran the same program, which hid what members' own rules cost. With `--own-practices`, every third member appends its practice to them.
A certifier there returns an expiry date, and not yes or no, since the form passes no part that shows no certificate. So the maker negates and counts over another peer's answers, which is the costliest case that the documents invite.
The recursive rule for later revisions has two rows that no bill reaches: it changes the plan, and leaves the graph comparable.

## The guards

- *A loop of 20,000 parts* can be one cycle or a tangle of many, so there are both, over 50 peers. `ring` is 20,000 steps deep, 400 in
  a row at each peer; `braid` is a de Bruijn graph, about 60 steps deep.
- `tainted` and `clean` ask about 10,000 products, of which half are built on eight shared platforms. About 70% are tainted.
- `where-used` starts at a fastener with 10,000 direct users, and has 180,000 rows at 20 million facts.
- `common` and `only-in-one` compare two airframes of one maker. `counts` counts for each direct sub-assembly.

## Writes

A driver must check an answer from its verdict's `versions` alone, whichever machine did the writing. So a peer's k-th write is a
function of k, sent with `if_version`, and the load ends by recording its own version in a fact. Writes go to parts found by walking
down from subjects as audits draw them, so they hit the popular facts that a cache would keep. Each makes a certificate expire (or renews
it) or adds a sub-assembly to a bill, and undoes the write eight before: plain toggling would leave half of the popular parts uncertified.

## The variant with many loops

At 20 million facts the main job has 236 loops. They are thin, and no write touches them, so anything that remembers a loop would look better there
than it is. `--many-loops` adds what such a design would find hard, and leaves the rest of the graph alone. `FactsTest` holds checksums of the main job's
facts, writes and audits, taken before the variant existed.

- There are about 3,150 loops for each 20 million facts. The same tier-2 parts lead to them, so the same audits meet one, but they seldom share it.
- A quarter of a loop's parts carry a sub-assembly, made in house or bought. So a part of a loop may call two or three other peers, and nothing marks the call that goes on round.
- Loops come in groups of three, and each leads into the next of its group with a chance of one half. Letting any loop lead to any other was rejected on paper: either the
  depth has a geometric tail, which then decides p99, or one audit reaches every loop.
- About two parts of each loop can be broken. The loops that audits reach are found by searching from drawn subjects, since a random walk down a bill
  seldom meets one. A break takes the next part off a bill, and the write eight later mends it. The part that loses a line always carries a sub-assembly, so it never looks like raw material.

5,000 audits, 400 peers, with the writes running. The first row is the main job:

| seed, facts | rows p50 | p99 | hops p50 | p90 | p99 | meet a loop | meet a broken link | writes that break a loop which these audits reach |
|---|---|---|---|---|---|---|---|---|
| 1, 20 million, main job | 943 | 59,283 | 8 | 62 | 66 | 43% | 0 | 0 |
| 1, 20 million | 1,097 | 68,917 | 8 | 125 | 177 | 43% | 25% | 3.6% |
| 2, 20 million | 1,151 | 58,699 | 9 | 108 | 152 | 46% | 21% | 3.8% |
| 3, 20 million | 1,081 | 63,462 | 9 | 125 | 159 | 46% | 26% | 4.0% |
| 4, 8 billion | 1,130 | 59,250 | 9 | 112 | 168 | 47% | 5% | 4.1% |

On real processes (seed 2, 3 nodes, 40 audits and 1,000 writes a second), the checker found all of 2,361 audits right, and every guard.
At 1,000 writes a second, about 40 loops break each second, and each stays broken for about 3 s. A peer breaks at most 32 different links, so at 8 billion facts
most loops are never written. Writes only remove a link and put it back: none leads a loop somewhere new. The simulation does that.

## Where it is kind, and what it leaves out

- In the main job, the loops that ordinary audits meet are thin: one part at each peer, with nothing hanging from it. They cost hops, but textbook dQSQ
  ships only about 3 times the facts needed on the main job, against hundreds on loops that carry sub-assemblies. `ring` and `braid`
  are what show the quadratic case.
- A part has one certificate at most, and names are all 12 bytes.
- At 20 million facts everything fits in memory, for both systems. Only a larger run tests the disks.
- Writes are spread evenly over the peers, and each peer changes at most 512 different parts.
