# Certifiers on the walk

## The problem

A part whose evidence rests on a third peer's word had a record with no answers. The origin sent it again to the maker's tables, which consulted the certifier, and both opened a site, reported, and were told of the end.
With a certifier at a tenth of the members, a cold audit at 400 nodes took 1,150 frames in place of 830.

The origin may not read the call or its answer. The certifier must know its true caller, and only it may say which version it read.

## The options

| option | |
|---|---|
| The maker asks directly, and holds its reply | Not built. It takes three frames for each visit to a maker, with the certifier's own word on its version, so about 140 by our count. A visit would have state, and a silent certifier would look like a silent maker |
| The maker sends both outcomes, and the origin picks | Not built. The origin would learn the answer, and answers are dates |
| **The calls ride sealed in visits** | Built. [An earlier study](stateless-visits.md) rejected it, since each consult takes two round trips, and the standard rules made two in a row |

The second consult asked whether there was any date, after the first had given the dates. The `Solver` now works out a call for fewer columns from the answers to one for more, in the tables' consults too.

## What we built

A maker's reply has an *ask* for each certifier: the calls, sealed for its node, and in clear the certifier and the places of the entries that wait.
The origin knew both before, from the site's report and from the verdict of a query about one part. Its `ConsultRelay` takes the asks of many makers to the certifier in one visit, and calls the parts again with the sealed answers.

So the certifier is visited as any peer is. Its version, its debt at the deadline and its other copy need no new code, and a new attempt just repeats the offers that were not done.
Every doubt leads to the tables, as before: no key, an older node, an ask that won't open or is declined, a lost reply, a fifth consult in a row, or short memory.

- A certifier now also answers whole if it exports only to the caller and the origin. A visit proves its origin, which a site's first batch does not.
- A record that rests on another's word is never marked as one to keep. Its token would be confirmed from the maker's snapshot alone, which is a false pass.
- `query.sort-above` at 65536 turns all this off at a node, since it promises that no origin sees the lengths of that node's calls.

## When the asks leave

They wait until the walk has at most so many calls in hand for each part that waits, and for 400 ms at most. This is seed 7001, on which usual rules take 823 frames and 348 ms, and sites took 1,107 and 434.

| calls for each | by themselves: frames | median, ms | with the rounds: frames | median, ms |
|---|---|---|---|---|
| 1 | 884 | 475 | 883 | 438 |
| **3** | 888 | 454 | **883** | **438** |
| 8 | 923 | 466 | 889 | 435 |
| any | 1,040 | 485 | 896 | 421 |

The asks first left by themselves, and sending them sooner made audits slower. We blamed the links of loops, whose checked records consult nobody and so take a visit first. Sending those to the tables gave 458 ms against 466 on another seed, for 30 more frames, so that was wrong.
The first certifier's answers began a round, and the others' waited for its end. The asks now leave with a round.

## What it gave

[The lines](results/rule-shapes.txt) are from three seeds that nothing was tuned on. No answer was wrong.

| counted at 400 nodes | frames | median, ms | p99, ms |
|---|---|---|---|
| no certifiers | 844, 812, 846 | 381, 341, 380 | 1,070, 804, 1,706 |
| before | 1,163, 1,133, 1,146 | 478, 427, 447 | 1,293, 927, 1,823 |
| after | 918, 889, 912 | 486, 427, 441 | 1,282, 900, 1,768 |

It sends about 7% more bytes, since sealed calls do not compress, and each answer repeats its call.
On 12 nodes, frames fell from 193 to 97, and the engine's own CPU did not change beyond the noise: 4.3, 5.5 and 4.1 ms against 4.4, 4.8 and 4.5. That counts no sockets. [Real nodes](judging-own-rules.md) spend 6 to 7% of their CPU on these calls.

## What stands in the way

Each of a certifier's clients is visited once more, which is most of the 70 frames that are left, and the last of them costs two round trips. Only the maker can apply its rules to the answer.
With heights, which hold leaves back to the last round, one new seed took 795 frames against 728, but a median of 555 ms against 395. So the gap has grown from two round trips to nearly four, and we did not find all of why. Letting the asks wait like leaves gave 601 ms.
A part with a certifier is looked up four times and not once, and is never kept. To keep it, a token would have to cover the certifier's answer, and the certifier confirm that.

## Tests

`SealedConsultsTest` has forged seals, exports to one client of two, silent and cut nodes, damaged replies, an older node, and a long walk. The guards on both seals, on keeping, and on the hold were each taken out, and a test failed.
Four real nodes were upgraded from 0.4.0 one at a time, killed, and taken back, and 228 audits matched a plain search.
