# Judging members' own rules

**The problem.** On a workload with members' own rules, 0.4.0 was no faster than 0.3.0. Neither the simulation nor Keelworks had a rule whose calls differ from its answers, so neither could judge a change for such rules.

## The simulation

`tools/simulate --own-rules` was written without reading the change's code, apart from the study's first patch. Rows are judged by the naive fixpoint. That can't see a needless call, a false denial or a leak, so two more judges were added: a plain search for the needed calls, and a watch on the frames for names that no answer holds.

| bug planted in the change | seeds of 300 that failed |
|---|---|
| a listed part is always called | 14 |
| an unlisted call to another peer is listed | 78, of which 22 by the watch on frames |
| a certifier checks its export against itself, not the caller | 1 |

The last was too rare, so certifiers' exports are now narrowed far more often. That count was not taken again. The change itself passed 1,000 seeds, and about 1,100 of the harder version.

Four alarms were the judges' own faults:

- The check of debts took a report for applied once its peer had a version, which an earlier visit may give. It now looks for the report's tuples in the verdict.
- The watch saw through the simulated seals in any frame that it did not know. It is now told of each seal.
- The search forgot that a tail call's answers need an export to whoever gets them.
- Calls in a link's encrypted records are in no frame that can be read. As with kept records, the search judges those.

## The benchmark

Rules that are appended to the standard ones can only add sources. So for the form, members add consumables and packs, and do not drop lines.

Each figure is one run on a busy machine, not in turn: seed 41, 2 million facts, 400 peers on 4 nodes and 4 cores, with no writes. Peerlog was saturated for 60 s first, and Neo4j for 20. No answer was wrong. [The lines](results/own-sources) have each trial.

| rows for each CPU second | before | after | Neo4j | after, to Neo4j |
|---|---|---|---|---|
| the query | 221,000 | 222,000 | 233,000 | 0.95 |
| the form | 175,000 | 234,000 | 196,000 | 1.20 |

Neo4j's query searches for the followed parts, and then takes one more step to the listed ones. At a million facts, a row cost it 4.4 µs against 2.8 under the usual rules, and 5.1 against 3.4 for the form. Some of that is the parts that are followed and give no row. Splitting each such part into two nodes would allow a single search, and was not tried. So these ratios may flatter Peerlog.

| percent of the Java threads' samples | before, query | after, query | after, form |
|---|---|---|---|
| sites and tables | 31 | 11 | 8 |
| sealed calls to certifiers | | 6 | 7 |
| suppliers' records, and the rest of a visit | 13 | 22 | 23 |
| the origin's walk | 18 | 20 | 16 |
| judging | | | 13 |
| opening and closing each peer | 8 | 8 | 6 |
| the disclosure log | 6 | 6 | 5 |
| checks of loops | 6 | 7 | 5 |
| HTTP, JSON and the query's text | 8 | 10 | 10 |
| links, probes and the rest | 10 | 11 | 8 |

**What stands in the way** is that the profile is now flat. Four nodes make sites cheap, so more nodes should show a larger gain. The costs for each peer, which are its opening and its log, are the largest that need not grow with the rows.

## On 12 cores

b01aea64 and 19141604a ran under `--own-sources`, with 4 million facts on 12 nodes (seed 77213), after 90 s of warm-up, as did Neo4j. No answer was wrong. [The raw lines](results/own-sources/in-turn.txt) have the commands.
The later build's third turn ran afterwards on another host, and Neo4j has only two.

| thousands of rows for each CPU second | before | after | Neo4j | after to Neo4j |
|---|---|---|---|---|
| the query, with no writes | 96 / 116 / 106 | 140 / 151 / 151 | 139 / 161 | 1.00 |
| with 100 writes a second | 90 / 102 / 89 | 126 / 130 / 132 | 144 / 186 | 0.79 |
| the form, with no writes | 87 / 110 / 94 | 147 / 160 / 146 | 115 / 154 | 1.09 |
| with those writes | 46 / 64 / 55 | 64 / 69 / 67 | 118 / 132 | 0.54 |

**The goal of 1.3 is missed.** The form's trials with writes were still getting quicker, from 15 to 10 µs a row, and we did not find why.
