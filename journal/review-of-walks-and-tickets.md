# Review of pulled walks, tickets and signed records

A reviewer who wrote none of it read [pulled walks](pulled-walks.md), [their records](walk-records.md), plans kept by shape, dossiers, [tickets](path-tickets.md) and signed records.
The reviewer then read what had changed in existing tests between 53df1758 and 0bc4ddb5. No wrong row in a complete answer was found, and no leak.

## Findings

| | finding | how it is known | state |
|---|---|---|---|
| 1 | A form that started over after any copy had moved could end incomplete, saying that some member had answered differently. All were honest. | `PulledWalkTest` failed | mended by "Find a part's own row again in a later attempt" |
| 2 | In a signed record, `?` could be changed to half of a surrogate pair, and the record still verified. | on real nodes | mended by 0bc4ddb5 |
| 3 | A former host of a copy can sign that peer's records with today's date while its certificate lasts. The administrator can issue itself such a certificate. | read | SECURITY.md says so |
| 4 | No test of paths failed if one of four defences of tickets was removed. | by removing each | `LinkHostTest` |
| 5 | Four planted bugs no longer match any code. | by search | open |

The first came with fe235e15, which gives a part its own row only if no dossier has come. A walk that is replaced sends those rows. The next walk got the dossiers, and so never found those rows again.
By reading, a mode's refusal had the same effect, and so had a part that the tables answered in one attempt and the walk in the next. Now an attempt that follows sent rows makes the own row with each answer.

## Walks against the engine before them

Two clusters of three nodes and six peers, one at 53df1758 and one with walks, were given the same random facts, writes and rules, and asked the same questions.
Half were queries of 21 shapes, and half were five forms. The day varied, and a quarter named past versions of three peers.
The rules had left, right, double and mutual recursion, negation, aggregates, certifiers, and exports that were narrowed and widened. Answers had about six rows, and no node failed.

| run | questions | complete with walks | differences where both were complete |
|---|---|---|---|
| with the standard `source` and `component` | 7,452 | 6,587 | none |
| where peers add rules to those two | 4,104 | 3,787 | 53, all in `portfolio` and `where-used` |

No plain query differed, complete or not. About half of the 53 were looked at. Each seems to come from a line or a source of a peer's own rule, which the new form also counts.
`quantities` was incomplete 22 times where it had been complete, since it now needs each maker's `source`. The rows of incomplete forms often differ.

Reading also covered what a record's key leaves out, reused buffers, a retry that keeps the origin's set, withdrawn exports, the disclosure log, and false flags, tags and addresses.

## Tickets

- **Nonces.** A reply key is for one link, attempt, site, node and period. Its nonce is the replying site's id, from `SecureRandom`, and that site answers a check once.
- **Separation.** Keys and tickets come from different HMAC keys, and a scope has only one encoding. Letters are sealed under a context of their own.
- **Comparisons.** A proof is looked up in a hash map, not in constant time. It has 64 bits and serves one attempt, so we see no use for the timing.
- **Lengths** show only how many successors were mapped, rounded up to four.

Each defence was then removed in turn, and `PathPrivacyTest` and `SitePathsTest` were run.

| removed | failed then |
|---|---|
| the proof, the period, or that only a call has a link mapped again ([B71](bugs/B71-link-id-gets-round-a-mode.md)) | 9 cases, 1 and 1 |
| the seal on a reply, or the check of its sender ([B133](bugs/B133-origin-starts-links-for-others.md)) | 1 each |
| one reply to a check, the padding, the second proof, or the node in a proof | none; now one each of `LinkHostTest` |

The case of [B70](bugs/B70-walk-dumps-keys-under-a-mode.md) has no control for its mapping frames. With its made-up key added to the facts, the peer sent that key and none of the other 2,000. So its frames are understood.

## Tests that became less strict

`LoadTest` was changed after ten of its cases failed, and some limits were chosen after the results were seen. [B370](bugs/B370-pulled-walks-do-worse-in-some-overloads.md) has the figures.

| case | before | now |
|---|---|---|
| 10× on 400 nodes, seed 116 | few misses, prompt refusals, goodput | expected to fail, and held to nothing |
| a restart of 400 nodes, seed 114 | none late, none refused after 15 s | expected to fail, and held to nothing; six more seeds are held |
| a full link, at 3× and 10× | goodput over 90% | expected to fail; an older test still holds 75% at 3× |
| a surge at slow nodes | some are answered | expected to fail |
| a burst that fits | all served, on each seed | expected to fail; 99.5% over ten seeds |
| a burst that just fits; a flood of one token | a share on each seed | the same share over all seeds |
| 3× on 12 nodes with loss | goodput over 90% | one seed of five may fall to 85% |

In `tools/planted-bugs.txt`, the three bugs of remembered expansions, and "any node may finish an attempt before it arrives", name code that has moved. "A start is not in the ledger" was dropped, though `Attempt.passOn` has such a line.
`BatchRelayTest` lost the tests of mechanisms that were deleted. The other changes follow new signatures or bytes, or are stricter.
