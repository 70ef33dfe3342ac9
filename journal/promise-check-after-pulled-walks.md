# The promise check after pulled walks

[Pulled walks](pulled-walks.md), the form's one tuple a part, [tickets](path-tickets.md), [a second replica](second-replica.md) and rolling upgrades all changed code that the promises rest on.
So a model that wrote none of it ran [the promise check](../acceptance/promise-check/README.md) on new seeds, at 3bc1d0a6. Every run is below, and no seed was run twice.

**No run found a wrong answer, a lost write or a leak.** But only 4 of the 15 runs passed. Nine broke a promise about time or refusals, and in two the check itself failed.
**The largest walk in the first twelve runs had 85 rows,** so they say nothing about large ones.

## New: beside a cut, a local query is refused or misses its deadline (P34, P52, P114)

Both runs of `three-copies` failed in the same way. While a node was cut off, from all the others or from just one, it was asked for its own peers' facts with a deadline of 1 s.
With no overload, 27 such queries got 429, and those that we read got it at the deadline. Fifteen of them were at the peer's primary, which [should answer alone](../docs/three-copies.md).
One more in each run, also at a primary, ended with `deadline`. The cause was not traced. `--as-listed` took these for bugs of load; they are now [B398](bugs/B398-local-query-waits-beside-a-cut.md).

## New: two scenarios of the check are broken

`hostile` and `saboteur` pad an attempt's terms with over 2 MB of zeros, and the server's codecs reject that: "terms with bytes to spare". The check rightly fails, since those attacks show nothing. The promise check's parts in CI include neither.
The rest of `hostile` was judged, and had no violation. `saboteur` died of a broken pipe before it wrote its history, so nothing in it was judged.
Both need frames that are as large and can be decoded, and a scenario that dies should still keep its history.

## The other violations

A bug's number says that they look like that bug; they were not traced.

| violation | what was seen | like |
|---|---|---|
| `P49 late_429` | 6 to 31 queries a run got 429 at their deadline, with no crowd, just after nodes had started. Last time the most was 12, and `spy` had none; but those runs had more cores | B109 |
| `P46 waiting` | seven `waiting` lines came late in `network`; the four that the judge printed took 1.2 to 2.1 s | B116 |
| `P49 missed`, `P35 late`, `P50 load_blamed` in `restart` | 95% and 91% of the admitted queries missed, nearly all by a late 429, and 1,873 replies were over a second late. **Last time it was 74%, 77% and 170,** with six cores for the nodes and not four. These runs can't say whether the code is worse | B107, B109, B110 |
| `P49 missed`, `P50 load_blamed` in `hog` | beside heavy queries, 3 of 1,060 admitted ones missed. Two ended with `limit`, since others needed the memory | B110 |

Last time's `P34 first_version` in `move` did not come back. It was one query in seven runs, so one run does not show that it is mended.

## The runs

The release archive, which is trained, with default settings, `--workers 1` and no `--as-listed`. Two ran at a time, each in its own network and on 6 of the machine's 32 cores, of which the nodes shared four.
Builds and other tests used the other cores and the same disk. The load average was 25 to 104.

| scenario | seed | acknowledged writes | complete answers | faults | result |
|---|---|---|---|---|---|
| `three-copies` | 920105 | 6,707 | 2,980 | 10 | `P34 missed` ×1, `P52 busy` ×3, `P52 busy_elsewhere` ×12 |
| `three-copies` | 920106 | 6,577 | 2,973 | 10 | `P34 missed` ×1, `P52 busy` ×5, `P52 busy_elsewhere` ×7 |
| `mixed` | 920107 | 4,814 | 2,599 | 18 | passed |
| `move` | 920108 | 10,822 | 8,070 | 10 | passed |
| `upgrade` | 920109 | 7,869 | 5,582 | 11 | passed |
| `crash` | 920110 | 4,245 | 1,658 | 16 | `P49 late_429` ×31 |
| `network` | 920111 | 9,753 | 5,443 | 26 | `P46 waiting` ×7 |
| `power` | 920112 | 5,833 | 2,894 | 22 | `P49 late_429` ×12 |
| `disk` | 920113 | 4,831 | 1,914 | 13 | passed |
| `two-disks` | 920114 | 3,747 | 1,774 | 13 | `P49 late_429` ×6 |
| `spy` | 920115 | 6,103 | 4,040 | 3 | `P49 late_429` ×6 |
| `hostile` | 920116 | 6,996 | 6,422 | 2 | `checker` ×1 |
| `saboteur` | 920117 | | | | the check died; no verdict |
| `restart` | 920118 | 2,119 | 1,103 | 20 | `P35 late` ×1,873, `P49 missed` ×2, `P50 load_blamed` ×7 |
| `hog` | 920120 | 3,579 | 12,657 | 0 | `P49 missed` ×1, `P50 load_blamed` ×2 |
| all 15 | | 83,995 | 60,109 | 174 | 4 passed |

In the first twelve runs, 7,952 complete answers were audits, 6,543 were the `upstream` form and 426 were `where-used`. Of those, 161, 114 and 14 took more than one attempt.
With three copies, the slowest write beside a failed replica took 0.46 s.

Four runs were begun at 957bd36b, and stopped within 40 s because the code had changed and their cores were needed: `mixed` 920101, `move` 920102, `three-copies` 920103 and `upgrade` 920104. They have no result.

**Not run, for want of time and cores:** `overload`, `lossy`, `forms`, which alone asks `expiring` and `quantities`, and every other scenario that is not in the table. Only `three-copies` had a second seed, and no run was `--tuned` or had `--workers 3`.

## What the check does not reach

These are promised by the brief or the documents, and no scenario tries them. [The promises](../acceptance/promises.md) names their other tests.

- **Large walks (P27, P29).** The whole graph has 560 parts. The million rows of `large` are a join at one peer, and no walk.
  So no walk spills, fills a bundle or has a long queue at a site. The first wrong rows of [pulled walks](pulled-walks.md#what-went-wrong) appeared only above such a size.
- **Parts of the forms (P71 to P76, P106).** There is no `portfolio`, waiver, site certificate or `outside`, and no maker has its own rules for `source` or `evidence`. `Result`, `Note` and `findings` are not judged.
- **Certifiers.** No status needs another peer, so an audit consults nobody.
- **A slow network, and many nodes.** There are at most ten nodes, on loopback. Nothing shows that an attempt went directly, or that a round waited for a beat. No count shows that a walk was pulled or resumed either.
- **Lies about walks and tickets (P86, P87).** The hostile members forge no reply to a visit, and no ticket.
- **Three copies (P114)** with power cuts, damaged files, moves or an upgrade, and adding or dropping the second replica under load.
- **A real upgrade (P45).** The next release is a stand-in made from this one, and every folder is new. No folder of 8997f7a2 is opened.
- **Signed records, the monitor and the Python client (P111 to P113).**
- As [last time](promise-check-after-the-roll-call.md#what-the-check-does-not-reach): `sync`, `load` and `import`, `forget`, the privacy of products, the exact version at first receipt, TLS, JWTs, the console, and the scale of P103.
