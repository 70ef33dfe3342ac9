# Queries with short deadlines in a surge

## The problem

The brief allows a prompt 429 under overload, and never a late one (P49). The promise check's `restart`, `storm`, `overload` and `hog` all had late ones.
We logged each withdrawal and each request's time unread, sampled the event loop's stack, and read every thread's CPU time and waiting time. That gave four causes.

1. **Work that can't finish starves the event loop.** After a restart, about 35 queries started each second, and nearly all were withdrawn at 0.75 s. Fewer than 5 ended, where 24 patient clients had got 50.
   Some 35 threads waited for four cores, and a loop had a tenth of one.
2. **A book knows only the newcomer's deadline.** A step to three times the capacity admitted 730 queries in two seconds, which then took six. All 71 that missed allowed under 6 s.
3. **`Crowd` read eight late queries of each of eight tokens.** A node with a few tokens so read about 40, at up to 20 ms each, and made its first unread refusal after 1.08 s.
4. **A new connection must be set up before it can be refused.** Of 600 that came to one node in 0.2 s, the second 256 were first looked at after 1.04 s.

## What was built, and undone

**None of this is in the product.** It closed no bug, and it [refused a light load after a brief crowd](bugs/B1770-light-load-refused-after-a-brief-crowd.md). Its last form is commit 2aa6435a.

For the first two, an origin counts its refusals and its answers (`Surge`). In a surge, a query that allows under 6.4 s is refused at once unless the open queries would end in 0.3 s at the recent pace.
If it starts and has not ended at 0.75 s, it is withdrawn. For the third, those eight are read only if late queries came over 8 ms apart, or the token has under half of an equal share. The fourth is not mended.

## Every run

Trained nodes, ten on four cores, on a machine whose other cores were busy and whose speed varied by a third or more. Each row is one run, so they show a tendency at most.

- **A:** any 32 refused or open queries begin a surge, and [a light load may lie unread for longer](#what-failed).
- **B:** A, with the change to `Crowd`, and a bound on how long a surge lives on its own refusals.
- **C:** B, but only refusals of several members count, and they must be a third of all replies.
- **D:** C, without the longer wait.

| scenario | build | seed | admitted queries that missed, in the crowds | other violations |
|---|---|---|---|---|
| `restart` | 8402eae0 | 71001 | 81 of 138 | too few proofs |
| | the same, traced | 71003 | 21 of 66 | too few proofs |
| | A | 71005 | 94 of 232, of which 82 before the first kill | too few proofs |
| | B | 71009 | 5 of 106 | too few proofs |
| | B, with two event loops | 71011 | 9 of 66 | one `vacuous` |
| | D | 71015 | 173 of 241 | too few proofs |
| `storm` | 8402eae0 | 71002 | 39 of 4,476 | 1 of P50 |
| | A | 71006 | 6 of 5,537 | 2 of P50 |
| | D | 71014 | 4 of 4,137 | 2 missed in the warm-up |
| `overload` | 8402eae0, traced | 71004 | 71 of 9,033 | |
| | A | 71007 | 1 of 8,347, which passes | |
| | D | 71013 | 1 of 5,047 | 1 of P52 |
| `hog` | A | 71008 | 328 of 4,293, all in the flood's first second | |
| | B, with two event loops, for 10 s | 71008 | none of 667 | 5 bystanders refused |
| | C | 71012 | 76 of 2,674 | 2 missed in the warm-up |

So `storm` and `overload` gain, and **`restart` shows no gain**. Most of its misses come as a node begins to listen, before any work of its own could starve it.
None of these runs broke P35. `hog` was not run at 8402eae0.

| CI's scenarios and seeds, on six cores | build | violations |
|---|---|---|
| `crash` | B | 8 late refusals, 5 slow failovers, 3 misses and 1 slow recovery, all within the caps |
| `disk` | B | none |
| `upgrade` | C | none |
| `crash` | D | 8 late refusals, 5 slow failovers, 2 misses and 3 slow recoveries, all within the caps |
| `disk` | D | none |

## What failed

- **An earlier attempt, whose code is lost,** let a node that had just started admit only what it had shown that it could finish. In one run each, `restart`'s misses fell from 2,191 to 20, and `storm`'s from 218 to 18. It closed no bug, and may have made `move` worse.
- **Counting every refusal.** With B, five bystanders of one token's flood were refused. We did not trace them, but a flood alone could begin a surge there. With C none was.
- **A longer wait for a light load** ([B248](bugs/B248-light-queries-refused-during-a-move.md)). Queries that came over 8 ms apart were read until they had waited 0.75 s, and not 0.3 s, unless admission was refusing too.
  We had taken the loop's lag of 0.3 to 0.5 s for a level that it would keep. It is only where the refusals hold it: in a move's first second the loop reads about half of what comes, and its lag passed 0.9 s.

| `move`, seed 5205 | light queries refused, on six cores | on five |
|---|---|---|
| 8402eae0 | 12, 3* | 22* |
| with no unread refusals | 0*, in a run whose longest wait was 0.26 s | |
| the longer wait | 37 (B), 77 (C) | 97* (A) |
| the same, and two event loops | 0* (B), with a longest wait of 0.32 s | 119* (B), none begun by a crowd |
| D | 72 | |

A star marks a run that ended after the second move. In the last run every refusal took over 0.3 s, as those of `Crowd` do, so we take none for a surge's. [Earlier runs](first-seconds.md) of nearly the code of 8402eae0 had 30 to 91.
So few runs can't show that D is no worse.

## What it cost

- In a surge, nearly every query that allows under 6.4 s is refused while more patient ones keep the origin full. Before, that line was 3.2 s.
- A surge outlasts its cause by 3 s. At a busy node where it still refuses a third of the queries, that can be 15 s.
  That probably explains the violation of P52 above, which was not traced: one light query was refused 2.4 s after a burst had ended. Ending a surge at an idle node is the thing to try.
- At three and ten times the capacity, A answered 101% and 112% of the capacity that was measured before them, and 8402eae0 answered 71% and 121%.

## What is left

- **P49 does not hold** in a node's first seconds of listening, or in the first second of a crowd. The loop is then short of CPU even for refusals.
- A crowd of one member's tokens begins no surge, except at a restarted node.
- **Two event loops on a small node** are the next thing to try, since Linux shares a core among threads. They also double the bounds on handshakes, on parsing and on reading a flood, so they need the tests of abuse.
- Rehearsing whole requests before a new node listens, and a higher priority for the loop, were not tried. The first lengthens every start, and the second needs a privilege.
