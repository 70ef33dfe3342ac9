# The journal

One note for each design decision: the problem, the options and their figures, the choice, and what failed or was guessed wrong. A
figure belongs to the commit that it names, and losing designs can be run from theirs. Many were taken on a busy machine, and say so.

| on | read |
|---|---|
| answering a query | [evaluating recursion](evaluation.md), [the first night](first-night.md), [audits beside it](audits-beside-the-night.md), [a night in memory](a-night-in-memory.md), [tables that outgrow the heap](paged-tables.md), which replaced [portfolios in ranges](sliced-portfolios.md), [negation](negation.md), [what a failure holds up](failures-travel-as-answers.md), [termination](termination.md), [the coordinator and its timers](coordinator.md), [proofs](proofs.md), [admission](admission.md), [booking](booking.md), [when a client asks again](asking-again.md), [overload, and the designs that lost](overload.md), [short deadlines in a surge](surges.md), [slow start](slow-start.md), [a node's first seconds](first-seconds.md), [sharing an origin](sharing-an-origin.md), [relieving the busiest nodes](balancing-copies.md), [twins](twins.md) and [leaving a full one](leaving-a-full-twin.md), [where an audit's time goes](audit-speed.md), [what a row costs](evaluator-cost.md), [the engine's second core](engine-core.md), [a part at the origin](origin-rows.md), [dossiers](dossiers.md), [large answers](large-answers.md), [the JVM](jvm.md) and [its warm-up](warm-up.md), [why a row is slower on real nodes](slower-on-real-nodes.md), [earlier runs on one machine](one-machine-runs.md), [reading rules](language.md), [modes](modes.md), [the standard rules](standard-rules.md), [upgrading them](upgrading-standard-rules.md), [judging by the present ones](earlier-rules-judge-as-the-present.md), [one judge for every form](one-judge-for-every-form.md), [where-used from above](where-used-from-above.md), [a retry's first version](first-versions.md), [audits that rest on evidence](evidence.md), [a finding's reasons as data](reasons.md), [values](values.md), [a restart of every node](restart.md) |
| keeping facts | [the layout on disk](storage-layout.md), [the read path and the change feed](read-path.md), which replaced [the fact and scan caches](fact-cache.md) and [packs](packs.md), [replication](replication.md), [two histories](two-histories.md), [the roll call, by which no move loses a write](roll-call.md), [two bad disks](two-bad-disks.md), [witnesses](witnesses.md), [a primary's own codes](primarys-own-codes.md), [retiring a primary](retiring-a-primary.md), [a reserve on every disk](disk-reserve.md) and [one budget for it](disk-budget.md), [mapping no file](no-mappings.md), [exact totals](exact-totals.md), [storing units](stored-units.md), [skipped versions](skipped-versions.md), [a restored authority](stale-authority.md), [a second replica](second-replica.md), [resuming a rebuild](resuming-a-rebuild.md), [small writes](small-writes.md), [a write costs what it changes](write-costs.md), [loads as one version](loads.md), [large feeds](large-feeds.md), [bad disks](bad-disks.md), [defaults of columns](defaults-and-imports.md), [reading and checking CSV files](csv-loading.md), [accounting for every line](accounting-for-lines.md), [one gate for every write](one-gate.md), [importing](importing.md), [the sources of rows](sources-of-rows.md) |
| between nodes | [transport](transport.md), [the cost of a frame](frame-cost.md), [what an audit costs a hundred nodes](node-cost.md), [the thread that evaluates](worker-threads.md), [pulled walks](pulled-walks.md) and [their records](walk-records.md), [one walk for day and night](one-walk.md), [one table at the origin](one-table.md), [visits with no state](stateless-visits.md) and [their origin](visits-at-the-origin.md), [records for members' own rules](records-for-other-shapes.md) and [for certifiers](certifiers-on-the-walk.md), [holding calls back](holding-calls.md), [kept tables at the origin](kept-tables-at-the-origin.md), [confirming kept records](kept-tables.md), [later nights and the monitor's](later-nights.md), [a site's fixed cost](site-cost.md) and [its misses](site-misses.md), [fewer frames and bytes](frames-and-bytes.md), [sorting at the origin](sorting-office.md), [the relay at 40 ms](relay-rounds.md), [verified paths](verified-paths.md) and [their tickets](path-tickets.md), [probes for loops](probes.md) and [how they yield](probes-yield.md), [200 audits a second at 40 ms](wide-area.md), [lost packets](packet-loss.md), [failure detection](failure-detection.md), [failover](failover.md), [a member that breaks the protocol](lying-member.md) |
| the edge | [HTTP and CSV](http-edge.md), [budgets](budgets.md), [limits on sizes](size-limits.md), [fairness](fairness.md), [tokens and the disclosure log](access.md), [safe defaults](safe-defaults.md), [ending a right](ending-rights.md), [what leaves a peer](what-leaves-a-peer.md), [guessed part numbers](sweeps.md), [old versions and forgetting](forgetting.md), [an owner's key](owners-key.md), [the authority's key and revocation](authority.md), [the client and command line](client-and-command-line.md), [the console](console.md), [signed records](signed-records.md), [the monitor, the portfolio page and Python](monitor.md), [what looks like a pass](only-a-pass-is-green.md), [one token beside another's attack](isolation.md) |
| files and documents | [rows that nothing reads](unread-rows.md), [files that lose their end](lost-tails.md), [a contract for columns](a-contract-for-columns.md), [row counts](row-counts.md), [short years](short-years.md), [one reader of CSV, or two](one-csv-reader.md), [older and shorter documents](document-editions.md), ["no dependencies"](no-dependencies.md), [HTTP's own rules](http-semantics.md) |
| what an audit accepts | [revocations](revocations-always-bite.md), [what a recall reads](what-a-recall-reads.md), [the scope of a waiver](scoped-waivers.md), [confirmed proofs](confirmed-proofs.md), [looking ahead under a member's own rules](expiring-own-certificates.md), [recalls and screening](recalls.md) |
| restores and rebuilds | [a rebuilt primary checks its replica](checked-rebuilds.md), [a skip is no write](skips-are-no-writes.md), [epochs in verdicts](epochs-in-verdicts.md), [handing over the key of the codes](handing-over-code-keys.md) |
| operating it | [the monitor's one comparison](monitor-one-comparison.md), [rolling upgrades](rolling-upgrades.md), [joining, packages and status](joining-and-packages.md), [starting a command](command-start.md) |
| what was wrong | [each bug, by its number](bugs), [limits for which we know no fix](limits-without-a-fix.md), [what the review of the language left without a case](language-review.md), [suspicions about tokens and operations](membership-suspicions.md), [what became of every suspicion](suspicions.md), [the final review](final-review.md), [the review of walks and tickets](review-of-walks-and-tickets.md) |
| reading the code | [an engine that knows no supply chain](general-engine.md), [a class for each form](form-classes.md), [names](names.md), [where we left the first design](first-design.md), [the manual](manual.md) |
| the past | [raw runs](results), among them [400 machines](results/scale.md), [100 machines](results/hundred-machines.md), [the fuzzers](results/fuzzing.md) and [single features](results/features.md); [the changes on the way to 0.1.0](changes-before-0.1.0.md) |
| knowing that it works | [the workload](workload.md), [two builds in turn on 100 machines](hundred-machines-in-turn.md), [whether the promise check gets quiet cores](quiet-cores.md), [the baseline](baseline.md), [pulled walks on 100 machines](pulled-walks-on-100-machines.md) and [at full size](pulled-walks-at-full-size.md), [where the time goes there](where-the-time-goes.md), [twins and kept tables on 100 machines](hundred-machines.md) and [at full size](full-size-with-twins.md), [the one-machine figures](one-machine-rows.md), [how soon loops are learnt](learning-at-full-size.md), [slow links under loss](collapsed-pacing.md), [what the safe defaults cost](cost-of-safe-defaults.md) and [the fixes of 0.3.0](cost-of-correctness.md), [Neo4j as a rival](rivals.md), [judging members' own rules](judging-own-rules.md), [the simulation](simulation.md) and [that of tokens](token-simulation.md), [the fault test](fault-test.md), [all requests at once](all-requests-at-once.md), [the promise check after the roll call](promise-check-after-the-roll-call.md), [after booking](promise-check-after-booking.md) and [after pulled walks](promise-check-after-pulled-walks.md), [the one before 0.2.0](last-promise-check.md) and [that of 0.4.0](promise-check-of-0.4.0.md), [its excuses](excuses.md), [the gate](gate.md), [trying to break it](attacks.md), [trying to lose a write](trying-to-lose-a-write.md), [leaks and false passes](member-trial.md), [a new user's trial](a-new-users-trial.md), [400 machines](full-size.md) |
