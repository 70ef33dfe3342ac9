# The benchmark's one-machine rows

We wanted every row at one commit, on new seeds, with three turns each. Time allowed that for most, at 75514049.
The guards and the large peer have one turn each, from a rehearsal at f4c4eec5, which also gave the costs on 32 small nodes. No answer was wrong.
[The script](results/one-machine/rows.sh) has the commands, and [the raw lines](results/one-machine/rows-75514049.txt) have every turn.

## What we found

- **The form holds 0.67 times Neo4j's rate,** and the plain query under the benchmark's rules 0.54. The earlier 0.51 had another seed and method, so the difference is no proven gain.
- **With a quarter of the probes missing, the form holds 0.42.** We cut `query.cache` to 7 MiB, which gave 75 to 78% hits.
- **A lost node costs a million-part audit about a second, and at most 5% more bytes.** A warm audit ends before a second fault is due, so the first comes after half a second. Only new nodes, in the rehearsal, met two: they took 6.2 and 6.8 s.
- **At 40 ms, one turn flatters.** Under the standard rules the first turn met both targets, and the next two missed both. With loss, 0, 64 and 141 of 4,000 audits were refused, and both variants also refused far more after their first turn. We did not trace this.
  Later turns without loss begin seconds after one with it, which may explain those. It does not explain why the runs with loss get worse.

## What went wrong in measuring

- Separate cores do not isolate two comparisons. With both halves of the machine saturated, Neo4j's rate fell by 29%, so only the ratios of those runs count.
- Today's driver can't load 534a749, nor give 8997f7a2 today's standard rules, and it rejects every answer of 8997f7a2's form, which that commit's own driver accepts. Each ran under its own driver, so neither of those comparisons was made in turn.
- Fitting a visit and a row to two sizes of audit is ill-conditioned: on 32 small nodes it gave a negative cost for a row.
- The peer of 50 million facts loaded, served and rebuilt both copies in 4 GiB. Our time limit ended the run while it started after a restore, and we don't know whether that was slow or stuck. With 8,000 facts that step passes. The closing check that the memory was still held did not run.
