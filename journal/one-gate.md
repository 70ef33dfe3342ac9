# One gate for every write

## The problem

Independent tests of the feeds found over forty ways in which a load, a sync or an import made an audit pass falsely. Most had one of two causes.

- The checks judged requests. There were three sets of them, and new rules met none. They restated the standard rules in Java, saw only stored rows, and stopped in silence at a cap or an edited declaration.
- A load was conditional only on the relations that it wrote, and worked out once what it kept of the stored facts.

## The decision

Every way in is a `Load` with its own `Merge`. An attempt forks the upload, merges, compares and is judged, all through one `RecordingSnapshot`. The store refuses it if the rules, or any relation that it read, have changed.

`SlipGate` compares two `StagedSnapshot`s: the peer as it is, and with the differences laid over it. The engine's own `Solver` runs the peer's rules on both.
What a revocation ends is found by asking with it and without it (`Coverage`), so a member's own rules count as the standard ones do. `AuditInputs` reads off the rules which columns name a part, so only touched parts are asked about.

## Options

- **Each slip in Datalog.** Not taken. The questions are "what if this row were not there" and "which names look alike", which the language can't ask, and a member could edit such rules away. The slips are in Java, over what the rules derive.
- **A scan of every bill for each write,** as loads did. Single facts could not afford that, so the differences can be looked up by key, in the load's file.
- **`POST /facts` refuses all that a load does.** Its facts may come in any order, so a row that matches nothing only gets a warning. The first try refused every near match and damaged name. Two conformance checks save such rows, to show that they become findings. So it refuses a near match only of a part whose audit could pass.
- **Naming a revocation for removal as consent to lift it.** Tried and dropped: the verdict would depend on how the request is spelt.
- **Asking a certifier during the check.** Not taken, since a write would wait on another member. A remote call counts as unknown, and the revocation is guarded.
- **Staleness by key.** Not built. Writers to one standard relation therefore take turns.

## Costs

`tools/measure-sync --rows 1000000`, one run each, on four cores of a shared machine. It was busier for the second: the command's own CPU time rose from about 3 s to 4.5 s.

| | a82eeb51 | with the gate |
|---|---|---|
| first sync | 11.1 s | 27.0 s |
| its checks | 1.2 s | 9.8 s |
| a night with 0.1% changed | 4.5 to 5.4 s | 8.7 to 15.0 s |
| the primary's CPU on such a night | 2.7 to 4.0 s | 5.6 to 9.5 s |
| its peak memory | 946 MiB | 1,012 MiB |
| the longest small write during such a night | 42 ms | 2.0 s |
| the same, during the first sync | 5.3 s | 13.2 s |

In `acceptance/costs.txt`, a write of one fact went from 68 to 171 KiB allocated, and one of 1,000 from 2,873 to 14,878. The form, which has gained two columns, rose by 5% to 6%.

This was not profiled. The likely causes are a lookup for each assembly, and a second attempt, under a hold, when a small write reaches a relation that the checks have read.

## What it does not catch

- A certificate whose `issued` is moved past a revocation looks like a renewal.
- By `POST /facts`, a stray bill or revocation that is like no known name is only warned of.
- A file that loses under ten lines, or under a tenth, looks like an ordinary night.
- A peer's first load is still two versions (B637). One entry with both rules and facts is a new format, which a replica of 0.2.0 could not apply.
