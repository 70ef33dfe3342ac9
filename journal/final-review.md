# The round's final review

A reviewer who wrote none of the code read 9be183fb against 534a749, in about an hour. It found no new way to lose data or to give a wrong answer.
That is one reading of a large change, and the last section says what it left out.

## What was run

All of it was on real nodes, on two busy cores.

| aimed at | the run | the outcome |
|---|---|---|
| checkpoints as records, writes in slices, long histories | Two runs of 1,881 versions each, one of them with a retention of 8 s. They changed indexes, added a column, wrote 8,000-byte keys, toggled one fact, and removed and added over 55,000 rows in one write. A copy was emptied five times in each, and sometimes killed again as it started. | All 2,417 answers, at both copies and at old versions too, agreed with a model. |
| a count of one remote atom, with and without guarded arithmetic | 700 queries over 25 random recursive graphs on three peers | All agreed with a model. |
| the original cases of B1 to B45 that the project no longer has | 51 cases, unchanged | 48 passed. See below for the other three. |

- `import_puts_a_product_in_itself` fails, since its rivet is not said to be raw. [B37](bugs/B37-product-inside-itself.md) records that already.
- `two_placements_move_both_copies` can't be set up, since `owner place` now refuses the second placement.
- `moved_copy_answers_after_its_successor` was stopped at the reviewer's own limit of 150 s, and so showed nothing.

## The tests that were judged by name

| the change | the judgement |
|---|---|
| `LoadTest`: the threefold overload of 40 nodes on seed 111 is expected to fail | Its bound, seed and workload are as they were. It gets 88 a second where it demands over 90, so the mark can't go. It passed before the change for B210, and the mark records a real loss of work. It mends nothing. |
| `LoadTest.evenThoseAreRefusedPromptly` | It holds both marked runs to the original bounds on misses and refusals, and passes. Its floor for goodput is 85.5% of the capacity, where the original has 90% of the capacity or of the peak; they get 88% and 89.5%. It is sound only beside the marked tests. It is tagged `long`, so a plain `mvn verify` holds that row of seed 111 to nothing. |
| `NodeTest`: the gap in the disclosures | It is stricter than at 534a749. It still demands both entries and no other, and now a gap at the one copy whose disk was emptied. It passes. |
| `replaced_primary_undoes_a_revocation.py` | The change only added a demand. But a primary that had lost every token would have passed too, so the case now also demands that the owner's token works. It passes. The owner's write is refused even in its control, which is B212. |
| the tests in the last merge, for B216 and B217 | They only add. `norIfAReplacedKeyLies` keeps its two runs, its seeds and its floor, and gains three runs. `SimulatedAuthority.readmit` still signs from the placement in force. These were read, and not run. |

## The other changed tests

Two things had become weaker for no reason, and are restored.

- `LoadTest.orElseMostOfItAndNoneOfThatIsLate` stands in for two bursts that are now marked, and had dropped their bound of 10 s on the slowest answer. It has that again, and passes with 7.6 s.
- Three entries of `tools/planted-bugs.txt` no longer fitted the code, so `tools/plant-bugs` could not run to its end. They are mended, and the simulation finds each, on seeds 477, 801 and 63. All 69 entries compile; the other 66 were not searched for again.

These are weaker than at 534a749, and stay so. Each old form was run, and fails.

| the test | what changed | why |
|---|---|---|
| `LoadTest` | Besides seed 111's overload, these once passed and are now marked: the tenfold overload on seed 116, two bursts that just fit, and one seed each beside a large audit and beside a flood. | B118 and B122 are open. |
| `LinkDelayTest.aQueueThatLastsIsABacklogUntilItDrains` | The delay builds up, and is no longer a step. | Taking a step for a queue was B111. |
| `RunQueueTest.aBacklogThatLastsIsReportedAndABurstIsNot` | The backlog is of many askers, and not of one. | B215 |
| `ForecastTest.twoNodesCannotSpeakForAHubHoweverOftenTheyDoButThreeAreBelieved` | The hub must lately have said that it is full. | B113 |
| `LostDisksSimulation` | A node's record is lost with its disk. | Two emptied copies now refuse to serve (B8). |

These differ because the design has, and were only read.

- The tests of delegation went with it (B25). `everyPromiseHoldsWhenNodesAreBusy` keeps its seeds and its judge, and its floor now only counts queries.
- `LargeValuesTest` demands every missing peer, and no longer a small verdict (B97). One test each in `RunQueueTest`, `ForecastTest` and `JoiningTest` now demands the opposite of what it did.
- Three acceptance tests and `QuantityTotalsTest` declare parts to be raw before they expect a total.
- `LostDisksSimulation` delivers more frames, since a write takes more, and demands a conflict where both logs are known to be short.
- The simulated nodes of `LoadTest` tick admission in the middle of a turn, and know how long a request lay unread. Both favour the system, and the reviewer did not check them against real nodes.
- In the cases, `moved_copy_gives_stale_complete_answer` heals its cut if no write is taken, and `former_replica_host_keeps_asking` signs `--former-is-off`. Both follow from writes waiting for a former copy.

## What was read

**Read**, as the difference from 534a749 unless it says otherwise:

- All of `store`, `copy`, `access`, `membership`, `directory`, `plan`, `form`, `http/query` and `http/owner`.
- In `replication`, these whole files: `Replicator`, `Primary`, `Replica`, `Holders`, `Epochs`, `Reconciliation`, `Handover`, `Farewell`, `CopyRecord`, `Assignment`, `Reach`, `LogSummary`, `RestoredStore`, `Standing`, `Status` and `Pins`.
- In `engine`, all of `origin`, `site`, `exchange`, `table`, `evaluation`, `collection` and `path`, and `Engine`, `Sites`, `SiteSlot` and `KeptVersions`.
- Every changed part of a test that existed at 534a749, and `.ci/run` and `.ci/parts.py`. Test methods that were only added were mostly skipped. `tools/faults` has not changed.

**Sampled:**

- `trust` (five files), `language` (six), `engine/wire` (six), `engine/api` (two), the client (three), and `node` (`Farewells` alone).
- The cases that kept their names were compared with their originals, with long lines cut short. Of the 155 original cases, 39 kept their names; most of the others gave way to JUnit tests, which were not compared with them.
- Of `acceptance/promise-check`, only the lines that the original had and it lacks were seen, and not what took their place. So this review does not say that its judge is as strict.

**Not read:**

- `CatchUpSender`, `CatchUpReceiver` and the frames of `replication`; the engine's scheduling, `Codec`, `Message` and `Inquiry`.
- `transport`, `cli` (so `import`, `verify` and `restore`), `config`, `memory`, `disclosure`, `process`, `file`, admission and the rest of `node`, the rest of `http`, the console, `standard.dl` and Keelworks.
