# What 400 machines did in each step

This is the output of `bench/scale/table.py` behind [the journal's table](../../where-the-time-goes.md), which names the builds. [Each driver's own line](400-machines-time.jsonl) has the count of wrong answers.

## The load, until 90% had finished

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 40.7 | 4.5 | 9.9 | 4.7 | 0.1 | 40.1 | 1.3 | 0.4 | 0.3 | 0.3 | 10.7 | 21.0 |
| the busiest tenth | 71.8 | 7.3 | 12.7 | 7.4 | 0.1 | 0.7 | 1.6 | 0.8 | 0.5 | 0.5 | 23.6 | 34.2 |
| n88 | 72.2 | 7.5 | 11.9 | 8.4 | 0.0 | 0.0 | 1.6 | 0.7 | 0.4 | 0.5 | 17.7 | 37.1 |
| n35 | 68.0 | 7.7 | 15.8 | 8.4 | 0.0 | 0.0 | 1.9 | 1.0 | 0.5 | 0.7 | 40.8 | 28.2 |
| n58 | 72.7 | 6.6 | 13.7 | 7.0 | 0.0 | 0.0 | 2.1 | 1.0 | 0.5 | 0.6 | 45.3 | 27.6 |
| n134 | 68.2 | 8.0 | 15.7 | 8.1 | 0.0 | 0.0 | 2.2 | 0.9 | 0.5 | 0.6 | 35.1 | 35.1 |
| n62 | 65.8 | 7.2 | 16.0 | 10.9 | 0.0 | 0.0 | 2.0 | 1.2 | 0.5 | 0.7 | 39.5 | 26.5 |
| n160 | 65.5 | 8.4 | 17.3 | 8.7 | 0.0 | 0.0 | 2.6 | 1.0 | 0.5 | 0.7 | 19.0 | 31.6 |

In all, each second: {'disk_read_kb': 575486, 'disk_written_kb': 5948514, 'links_sent_bytes_total{lane="query"}': 2040, 'links_sent_frames_total{lane="query"}': 38}

## warm-up, from 6 of 6 drivers

{'busy busy': 11450, 'complete': 2055, 'incomplete deadline': 70}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 13575 | inf | inf | inf | inf |
| complete | 2055 | 8.16 | 9.9 | 10 | 10.3 |
| from 0 rows, no loop | 1414 | 7.05 | 9.85 | 9.99 | 10.1 |
| from 0 rows, a loop | 154 | 8.56 | 9.9 | 9.99 | 10 |
| from 1,000 rows, no loop | 217 | 9.54 | 9.96 | 10.1 | 10.3 |
| from 1,000 rows, a loop | 230 | 9.57 | 9.98 | 10.1 | 10.1 |
| from 5,000 rows, no loop | 4 | 9.15 | 10.1 | 10.1 | 10.1 |
| from 5,000 rows, a loop | 34 | 9.58 | 10.1 | 10.2 | 10.2 |
| from 20,000 rows, a loop | 2 | 4.45 | 8.84 | 8.84 | 8.84 |

The slowest 1% of the complete: median 2,996 rows; 13 of 21 met a loop; origins {'n134': 1, 'n78': 1, 'n26': 1, 'n108': 1, 'n120': 1, 'n68': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 21.9 | 4.0 | 18.1 | 4.7 | 0.5 | 50.8 | 9.7 | 0.1 | 12.0 | 0.6 | 2.6 | 0.2 |
| the busiest tenth | 30.5 | 8.0 | 27.5 | 18.4 | 0.6 | 15.0 | 12.9 | 0.1 | 18.9 | 0.8 | 3.9 | 1.2 |
| n21 | 30.4 | 9.3 | 39.7 | 20.5 | 0.0 | 0.0 | 7.9 | 0.1 | 20.5 | 1.0 | 3.9 | 5.5 |
| n62 | 29.3 | 8.9 | 41.4 | 20.4 | 0.0 | 0.0 | 7.6 | 0.1 | 18.2 | 1.2 | 6.3 | 4.3 |
| n59 | 29.9 | 9.7 | 39.0 | 21.4 | 0.0 | 0.0 | 7.4 | 0.1 | 19.7 | 1.1 | 5.4 | 5.3 |
| n35 | 33.8 | 8.7 | 37.5 | 20.0 | 0.0 | 0.0 | 8.2 | 0.2 | 21.2 | 1.2 | 5.1 | 6.0 |
| n36 | 50.7 | 10.5 | 25.9 | 12.4 | 0.5 | 0.1 | 11.3 | 0.7 | 18.3 | 0.6 | 2.8 | 26.9 |
| n24 | 34.1 | 10.3 | 35.0 | 18.6 | 0.1 | 1.9 | 15.3 | 0.1 | 23.4 | 0.8 | 4.3 | 0.0 |

In all, each second: {'disk_read_kb': 746648, 'disk_written_kb': 68131, 'links_sent_bytes_total{lane="query"}': 42652725, 'links_sent_frames_total{lane="query"}': 179021, 'paths_checks_total': 883, 'paths_frames_total': 14957, 'paths_mappings_total': 937, 'paths_starts_total': 645, 'paths_visits_total': 10941, 'query_cache_hits_total': 104337, 'query_cache_misses_total': 250945, 'query_refusals_total{reason="backlog"}': 16, 'query_refusals_total{reason="keeper_full"}': 3, 'query_refusals_total{reason="late"}': 60, 'query_refusals_total{reason="origin_full"}': 48}

## new-50, from 6 of 6 drivers

{'complete': 1694, 'busy busy': 264, 'incomplete deadline': 3}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 1961 | 2.4 | inf | inf | inf |
| complete | 1694 | 1.74 | 8.55 | 9.8 | 10.1 |
| from 0 rows, no loop | 712 | 0.759 | 8.36 | 9.37 | 9.81 |
| from 0 rows, a loop | 131 | 1.49 | 8.16 | 9.8 | 9.95 |
| from 1,000 rows, no loop | 207 | 0.851 | 8.67 | 9.67 | 9.82 |
| from 1,000 rows, a loop | 385 | 1.88 | 8.81 | 9.91 | 10.1 |
| from 5,000 rows, no loop | 8 | 0.891 | 8.6 | 8.6 | 8.6 |
| from 5,000 rows, a loop | 214 | 2.15 | 9.06 | 9.94 | 10.1 |
| from 20,000 rows, a loop | 37 | 2.81 | 3.74 | 4.67 | 4.67 |

The slowest 1% of the complete: median 4,384 rows; 15 of 17 met a loop; origins {'n57': 1, 'n63': 1, 'n241': 1, 'n79': 1, 'n341': 1, 'n1': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 10.6 | 2.2 | 13.3 | 3.2 | 0.4 | 70.2 | 3.7 | 0.2 | 5.8 | 0.6 | 1.7 | 0.3 |
| the busiest tenth | 18.9 | 4.9 | 19.8 | 17.6 | 0.8 | 38.1 | 6.3 | 0.3 | 10.7 | 0.7 | 2.6 | 2.6 |
| n21 | 40.1 | 11.8 | 31.8 | 16.3 | 0.0 | 0.0 | 10.3 | 0.5 | 27.2 | 0.8 | 3.5 | 9.0 |
| n35 | 35.6 | 10.1 | 34.9 | 19.3 | 0.0 | 0.0 | 7.8 | 0.1 | 23.6 | 1.3 | 4.6 | 7.5 |
| n59 | 44.7 | 11.9 | 27.3 | 16.0 | 0.0 | 0.0 | 11.6 | 0.5 | 27.2 | 1.0 | 4.4 | 11.1 |
| n62 | 54.4 | 10.1 | 23.2 | 12.1 | 0.1 | 0.0 | 14.3 | 0.3 | 21.0 | 1.0 | 4.6 | 22.4 |
| n36 | 49.0 | 13.4 | 21.6 | 8.6 | 1.1 | 6.1 | 5.6 | 0.5 | 10.1 | 0.6 | 2.4 | 42.8 |
| n191 | 12.8 | 3.9 | 16.1 | 50.9 | 0.5 | 15.7 | 4.5 | 0.0 | 7.7 | 0.7 | 2.5 | 0.7 |

In all, each second: {'disk_read_kb': 392950, 'disk_written_kb': 119323, 'links_sent_bytes_total{lane="query"}': 24956128, 'links_sent_frames_total{lane="query"}': 104677, 'paths_checks_total': 1812, 'paths_frames_total': 11145, 'paths_mappings_total': 412, 'paths_starts_total': 1427, 'paths_visits_total': 4028, 'query_cache_hits_total': 61971, 'query_cache_misses_total': 122123, 'query_refusals_total{reason="backlog"}': 5, 'query_refusals_total{reason="late"}': 2, 'query_refusals_total{reason="origin_full"}': 1}

## new-200, from 6 of 6 drivers

{'busy busy': 5634, 'complete': 1965, 'incomplete deadline': 399}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 7998 | inf | inf | inf | inf |
| complete | 1965 | 4.32 | 9.24 | 9.98 | 10.4 |
| from 0 rows, no loop | 858 | 3.14 | 9.61 | 9.97 | 10 |
| from 0 rows, a loop | 156 | 3.95 | 8.18 | 9.95 | 9.97 |
| from 1,000 rows, no loop | 240 | 4.66 | 9.41 | 10 | 10.1 |
| from 1,000 rows, a loop | 440 | 5.12 | 8.53 | 9.98 | 10.1 |
| from 5,000 rows, no loop | 9 | 6.82 | 9.95 | 9.95 | 9.95 |
| from 5,000 rows, a loop | 221 | 5.97 | 8.82 | 9.93 | 10 |
| from 20,000 rows, a loop | 40 | 5.9 | 8.71 | 10 | 10 |
| from 100,000 rows, a loop | 1 | 10.4 | 10.4 | 10.4 | 10.4 |

The slowest 1% of the complete: median 1,472 rows; 9 of 20 met a loop; origins {'n176': 1, 'n115': 1, 'n201': 1, 'n160': 1, 'n86': 1, 'n361': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 13.7 | 3.1 | 17.1 | 3.9 | 0.6 | 61.7 | 4.6 | 0.2 | 8.7 | 0.6 | 2.0 | 0.1 |
| the busiest tenth | 19.4 | 6.4 | 24.3 | 18.9 | 1.4 | 29.6 | 5.8 | 0.3 | 14.8 | 0.8 | 2.9 | 0.6 |
| n21 | 26.9 | 10.6 | 41.8 | 20.7 | 0.0 | 0.0 | 5.8 | 0.3 | 20.1 | 1.1 | 4.1 | 5.3 |
| n62 | 36.3 | 10.2 | 35.0 | 18.5 | 0.0 | 0.0 | 7.5 | 0.3 | 24.6 | 1.3 | 5.0 | 7.0 |
| n59 | 35.0 | 11.9 | 34.4 | 18.7 | 0.0 | 0.0 | 7.8 | 1.3 | 24.0 | 1.1 | 4.5 | 7.7 |
| n35 | 27.1 | 8.5 | 41.7 | 22.7 | 0.0 | 0.0 | 5.3 | 0.4 | 18.2 | 1.2 | 2.9 | 4.9 |
| n191 | 15.7 | 5.2 | 18.1 | 53.1 | 0.5 | 7.4 | 6.9 | 0.7 | 9.1 | 0.7 | 2.5 | 0.0 |
| n157 | 16.6 | 6.7 | 20.6 | 45.2 | 0.9 | 10.1 | 5.6 | 0.7 | 12.3 | 0.7 | 3.2 | 0.0 |

In all, each second: {'disk_read_kb': 511551, 'disk_written_kb': 81324, 'links_sent_bytes_total{lane="query"}': 43780428, 'links_sent_frames_total{lane="query"}': 179602, 'paths_checks_total': 4354, 'paths_frames_total': 12310, 'paths_mappings_total': 496, 'paths_starts_total': 2651, 'paths_visits_total': 4594, 'query_cache_hits_total': 140748, 'query_cache_misses_total': 226712, 'query_refusals_total{reason="backlog"}': 93, 'query_refusals_total{reason="keeper_full"}': 40, 'query_refusals_total{reason="late"}': 14, 'query_refusals_total{reason="origin_full"}': 4}

## usual-200, from 6 of 6 drivers

{'busy busy': 5403, 'complete': 2558, 'incomplete deadline': 4}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 7965 | inf | inf | inf | inf |
| complete | 2558 | 2.18 | 8.27 | 9.79 | 10.1 |
| from 0 rows, no loop | 995 | 1.06 | 6.9 | 9.48 | 9.94 |
| from 0 rows, a loop | 225 | 2.4 | 8.64 | 9.66 | 9.97 |
| from 1,000 rows, no loop | 399 | 2.52 | 8.33 | 9.79 | 9.99 |
| from 1,000 rows, a loop | 528 | 2.66 | 8.93 | 9.8 | 10 |
| from 5,000 rows, no loop | 9 | 2 | 7.22 | 7.22 | 7.22 |
| from 5,000 rows, a loop | 322 | 3.61 | 9.14 | 9.86 | 10 |
| from 20,000 rows, a loop | 77 | 3.63 | 8.47 | 10.1 | 10.1 |
| from 100,000 rows, a loop | 3 | 8.87 | 9.28 | 9.28 | 9.28 |

The slowest 1% of the complete: median 4,228 rows; 20 of 26 met a loop; origins {'n245': 2, 'n71': 2, 'n161': 2, 'n260': 1, 'n37': 1, 'n137': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 10.2 | 2.4 | 15.0 | 4.0 | 0.5 | 67.9 | 2.8 | 0.1 | 6.8 | 0.6 | 1.7 | 0.2 |
| the busiest tenth | 16.1 | 5.1 | 21.0 | 19.4 | 1.0 | 37.4 | 4.3 | 0.2 | 12.0 | 0.8 | 2.5 | 0.7 |
| n21 | 39.2 | 13.2 | 31.0 | 16.6 | 0.0 | 0.0 | 8.6 | 1.6 | 26.2 | 0.8 | 3.1 | 10.8 |
| n62 | 41.2 | 9.1 | 32.0 | 17.7 | 0.0 | 0.0 | 7.8 | 1.2 | 23.0 | 1.0 | 5.1 | 11.1 |
| n35 | 33.2 | 9.0 | 37.1 | 20.7 | 0.0 | 0.0 | 7.0 | 1.5 | 20.0 | 1.6 | 5.2 | 5.8 |
| n52 | 15.9 | 6.3 | 19.1 | 36.6 | 1.3 | 20.8 | 5.1 | 0.1 | 12.6 | 0.7 | 2.1 | 0.0 |
| n99 | 10.2 | 2.9 | 15.0 | 48.9 | 0.7 | 22.3 | 2.8 | 0.1 | 6.9 | 0.6 | 2.4 | 0.0 |
| n342 | 7.4 | 2.0 | 13.2 | 53.6 | 0.1 | 23.7 | 2.2 | 0.0 | 4.3 | 0.6 | 1.9 | 0.1 |

In all, each second: {'disk_read_kb': 333431, 'disk_written_kb': 83737, 'links_sent_bytes_total{lane="query"}': 36991310, 'links_sent_frames_total{lane="query"}': 140790, 'paths_checks_total': 4276, 'paths_frames_total': 12619, 'paths_mappings_total': 417, 'paths_starts_total': 3358, 'paths_visits_total': 4472, 'query_cache_hits_total': 154742, 'query_cache_misses_total': 157139, 'query_refusals_total{reason="backlog"}': 128, 'query_refusals_total{reason="keeper_full"}': 13, 'query_refusals_total{reason="late"}': 2}

## new-600, from 6 of 6 drivers

{'busy busy': 16001, 'complete': 2000, 'incomplete deadline': 4}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 18005 | inf | inf | inf | inf |
| complete | 2000 | 2.23 | 7.44 | 9.62 | 10 |
| from 0 rows, no loop | 808 | 1.36 | 6.53 | 8.75 | 9.97 |
| from 0 rows, a loop | 190 | 2.18 | 7.25 | 9.72 | 9.83 |
| from 1,000 rows, no loop | 268 | 3.03 | 7.92 | 9.53 | 10 |
| from 1,000 rows, a loop | 415 | 2.46 | 7.69 | 9.76 | 10 |
| from 5,000 rows, no loop | 5 | 2.69 | 9.53 | 9.53 | 9.53 |
| from 5,000 rows, a loop | 265 | 2.73 | 8.72 | 9.9 | 9.97 |
| from 20,000 rows, a loop | 47 | 3.55 | 9.38 | 10 | 10 |
| from 100,000 rows, a loop | 2 | 5.09 | 6.81 | 6.81 | 6.81 |

The slowest 1% of the complete: median 4,484 rows; 17 of 20 met a loop; origins {'n355': 2, 'n221': 1, 'n134': 1, 'n201': 1, 'n74': 1, 'n16': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 10.9 | 2.6 | 17.0 | 5.1 | 0.5 | 63.9 | 2.9 | 0.1 | 7.6 | 0.6 | 1.8 | 0.1 |
| the busiest tenth | 16.4 | 5.2 | 23.3 | 23.9 | 0.9 | 30.1 | 4.2 | 0.2 | 12.5 | 0.9 | 2.7 | 0.6 |
| n62 | 36.7 | 9.8 | 35.2 | 18.2 | 0.0 | 0.0 | 7.6 | 0.1 | 24.6 | 1.2 | 4.6 | 7.5 |
| n35 | 30.4 | 9.4 | 38.6 | 21.6 | 0.0 | 0.0 | 6.2 | 0.0 | 20.2 | 1.3 | 5.4 | 5.7 |
| n21 | 35.9 | 12.8 | 33.9 | 17.4 | 0.0 | 0.0 | 6.3 | 0.4 | 24.2 | 1.0 | 3.8 | 12.1 |
| n31 | 11.7 | 5.1 | 19.7 | 54.3 | 1.1 | 8.1 | 3.0 | 0.1 | 9.6 | 0.9 | 2.8 | 0.0 |
| n254 | 15.9 | 4.1 | 23.3 | 43.4 | 0.3 | 13.0 | 6.8 | 0.0 | 9.1 | 0.7 | 2.9 | 0.0 |
| n52 | 17.5 | 7.9 | 26.7 | 32.8 | 0.8 | 14.3 | 4.1 | 0.1 | 15.7 | 1.2 | 3.5 | 0.0 |

In all, each second: {'disk_read_kb': 345614, 'disk_written_kb': 71775, 'links_sent_bytes_total{lane="query"}': 38384436, 'links_sent_frames_total{lane="query"}': 168309, 'paths_checks_total': 4761, 'paths_frames_total': 12942, 'paths_mappings_total': 536, 'paths_starts_total': 3225, 'paths_visits_total': 5520, 'query_cache_hits_total': 144627, 'query_cache_misses_total': 146902, 'query_refusals_total{reason="backlog"}': 433, 'query_refusals_total{reason="keeper_full"}': 72, 'query_refusals_total{reason="keeper_silent"}': 1, 'query_refusals_total{reason="late"}': 7, 'query_refusals_total{reason="origin_full"}': 1}

## b2-warm-up, from 6 of 6 drivers

{'complete': 4716, 'busy busy': 4262, 'incomplete deadline': 1}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 8979 | 8.57 | inf | inf | inf |
| complete | 4716 | 1.78 | 7.82 | 9.77 | 10.3 |
| from 0 rows, no loop | 1836 | 1.47 | 7.67 | 9.67 | 10 |
| from 0 rows, a loop | 443 | 1.77 | 7.87 | 9.8 | 9.98 |
| from 1,000 rows, no loop | 700 | 1.53 | 7.77 | 9.84 | 10 |
| from 1,000 rows, a loop | 938 | 1.77 | 7.97 | 9.79 | 10.2 |
| from 5,000 rows, no loop | 10 | 1.11 | 7.48 | 10.1 | 10.1 |
| from 5,000 rows, a loop | 622 | 2.18 | 8.02 | 9.64 | 10.1 |
| from 20,000 rows, a loop | 158 | 3.18 | 8.34 | 9.99 | 10.3 |
| from 100,000 rows, a loop | 9 | 5.55 | 7.59 | 7.59 | 7.59 |

The slowest 1% of the complete: median 1,248 rows; 25 of 48 met a loop; origins {'n67': 3, 'n23': 2, 'n152': 2, 'n130': 1, 'n263': 1, 'n265': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 31.7 | 4.1 | 15.9 | 4.8 | 0.2 | 43.2 | 11.7 | 0.3 | 19.5 | 1.1 | 2.6 | 0.0 |
| the busiest tenth | 40.0 | 7.7 | 23.9 | 15.8 | 0.4 | 12.2 | 16.3 | 0.4 | 24.5 | 1.5 | 3.9 | 0.0 |
| n21 | 38.4 | 11.2 | 32.2 | 18.2 | 0.0 | 0.0 | 14.8 | 0.8 | 25.3 | 1.7 | 5.7 | 0.0 |
| n24 | 41.7 | 9.8 | 30.0 | 16.5 | 0.1 | 1.9 | 18.6 | 0.8 | 25.2 | 1.7 | 4.2 | 0.0 |
| n46 | 41.0 | 9.4 | 26.3 | 21.0 | 0.2 | 2.1 | 17.3 | 0.6 | 24.3 | 1.9 | 4.8 | 0.0 |
| n32 | 39.1 | 9.0 | 32.9 | 15.6 | 0.2 | 3.2 | 15.5 | 1.0 | 25.3 | 1.5 | 3.6 | 0.0 |
| n35 | 40.2 | 8.4 | 31.1 | 16.4 | 0.2 | 3.7 | 16.0 | 0.4 | 21.9 | 2.1 | 6.9 | 0.0 |
| n58 | 46.1 | 7.5 | 28.4 | 14.1 | 0.0 | 4.0 | 19.1 | 0.4 | 25.9 | 2.2 | 4.4 | 0.0 |

In all, each second: {'disk_read_kb': 389157, 'disk_written_kb': 192221, 'links_sent_bytes_total{lane="query"}': 58746604, 'links_sent_frames_total{lane="query"}': 154354, 'paths_checks_total': 9304, 'paths_dropped_total': 84073, 'paths_frames_total': 15561, 'paths_mappings_total': 425, 'paths_probes_total': 1560273, 'paths_starts_total': 6949, 'paths_visits_total': 5225, 'query_cache_hits_total': 111620, 'query_cache_misses_total': 283134, 'query_refusals_total{reason="backlog"}': 48, 'query_refusals_total{reason="keeper_full"}': 12, 'query_refusals_total{reason="late"}': 11, 'query_refusals_total{reason="origin_full"}': 7}

## b2-new-50, from 6 of 6 drivers

{'complete': 1552}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 1552 | 0.443 | 1.09 | 2.74 | 9.65 |
| complete | 1552 | 0.443 | 1.09 | 2.74 | 9.65 |
| from 0 rows, no loop | 586 | 0.305 | 0.605 | 1.92 | 2.18 |
| from 0 rows, a loop | 134 | 0.411 | 1.11 | 3.22 | 4.41 |
| from 1,000 rows, no loop | 225 | 0.44 | 1.19 | 1.98 | 2.21 |
| from 1,000 rows, a loop | 349 | 0.547 | 0.96 | 2.38 | 3.45 |
| from 5,000 rows, no loop | 9 | 0.563 | 1.42 | 1.42 | 1.42 |
| from 5,000 rows, a loop | 196 | 0.8 | 1.38 | 3.46 | 4.08 |
| from 20,000 rows, a loop | 49 | 1.2 | 1.93 | 4.19 | 4.19 |
| from 100,000 rows, a loop | 4 | 3.88 | 9.65 | 9.65 | 9.65 |

The slowest 1% of the complete: median 17,039 rows; 16 of 16 met a loop; origins {'n39': 2, 'n131': 2, 'n319': 1, 'n221': 1, 'n89': 1, 'n181': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 17.1 | 2.8 | 11.6 | 2.8 | 0.3 | 65.5 | 3.7 | 0.1 | 12.9 | 0.8 | 1.8 | 0.0 |
| the busiest tenth | 28.6 | 6.3 | 16.0 | 14.1 | 0.8 | 34.2 | 6.4 | 0.2 | 23.9 | 1.1 | 2.6 | 0.0 |
| n191 | 20.4 | 5.2 | 15.2 | 47.4 | 0.4 | 11.3 | 7.3 | 0.1 | 13.3 | 1.4 | 2.7 | 0.0 |
| n21 | 39.4 | 11.3 | 24.0 | 6.9 | 0.9 | 17.4 | 15.4 | 0.7 | 28.8 | 1.3 | 3.4 | 0.0 |
| n64 | 25.6 | 7.2 | 15.6 | 28.7 | 1.9 | 21.0 | 11.2 | 0.3 | 16.4 | 1.2 | 3.1 | 0.0 |
| n52 | 25.2 | 6.4 | 16.5 | 30.2 | 0.7 | 21.0 | 6.6 | 0.3 | 19.3 | 1.2 | 3.8 | 0.0 |
| n35 | 36.4 | 10.7 | 23.8 | 7.1 | 0.7 | 21.3 | 12.1 | 0.1 | 27.8 | 1.5 | 4.5 | 0.0 |
| n131 | 21.3 | 5.2 | 16.9 | 32.4 | 1.5 | 22.7 | 7.1 | 0.1 | 13.6 | 1.7 | 3.1 | 0.1 |

In all, each second: {'disk_read_kb': 297465, 'disk_written_kb': 202527, 'links_sent_bytes_total{lane="query"}': 36850737, 'links_sent_frames_total{lane="query"}': 74172, 'paths_checks_total': 4597, 'paths_dropped_total': 32411, 'paths_frames_total': 11489, 'paths_mappings_total': 14, 'paths_probes_total': 1422039, 'paths_starts_total': 4091, 'paths_visits_total': 811, 'query_cache_hits_total': 54713, 'query_cache_misses_total': 178185}

## b2-new-200, from 6 of 6 drivers

{'complete': 5636, 'busy busy': 2346, 'incomplete deadline': 1}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 7983 | 1.83 | inf | inf | inf |
| complete | 5636 | 1.27 | 2.67 | 5.09 | 8.31 |
| from 0 rows, no loop | 2163 | 1.04 | 2.35 | 3.3 | 5.34 |
| from 0 rows, a loop | 497 | 1.25 | 2.53 | 4.04 | 4.92 |
| from 1,000 rows, no loop | 781 | 1.21 | 2.54 | 3.69 | 6.03 |
| from 1,000 rows, a loop | 1229 | 1.3 | 2.54 | 4.31 | 6.7 |
| from 5,000 rows, no loop | 13 | 1.88 | 2.55 | 2.79 | 2.79 |
| from 5,000 rows, a loop | 726 | 1.7 | 3.29 | 5.59 | 7.27 |
| from 20,000 rows, a loop | 212 | 2.45 | 4.77 | 6.39 | 7.13 |
| from 100,000 rows, a loop | 15 | 6.75 | 7.56 | 8.31 | 8.31 |

The slowest 1% of the complete: median 20,335 rows; 53 of 57 met a loop; origins {'n32': 6, 'n62': 4, 'n24': 4, 'n110': 3, 'n20': 3, 'n27': 2}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 22.9 | 4.0 | 17.4 | 4.3 | 0.4 | 51.0 | 5.8 | 0.2 | 17.4 | 0.9 | 2.0 | 0.0 |
| the busiest tenth | 30.3 | 8.2 | 26.7 | 18.0 | 0.9 | 15.9 | 8.2 | 0.3 | 24.6 | 1.4 | 3.2 | 0.0 |
| n21 | 32.5 | 12.4 | 34.5 | 18.7 | 0.6 | 1.3 | 11.3 | 0.5 | 26.4 | 1.3 | 4.4 | 0.0 |
| n32 | 29.1 | 10.9 | 36.9 | 17.6 | 1.8 | 3.7 | 6.7 | 0.6 | 27.1 | 1.3 | 3.5 | 0.0 |
| n35 | 33.1 | 10.6 | 33.8 | 16.3 | 0.9 | 5.3 | 10.5 | 0.4 | 24.3 | 1.7 | 5.6 | 0.0 |
| n62 | 35.3 | 8.1 | 34.9 | 16.1 | 0.1 | 5.5 | 10.4 | 0.3 | 23.9 | 2.0 | 5.8 | 0.0 |
| n24 | 30.4 | 11.5 | 34.7 | 15.8 | 1.3 | 6.3 | 9.6 | 0.4 | 26.6 | 1.2 | 3.0 | 0.0 |
| n52 | 31.1 | 10.4 | 29.7 | 20.8 | 0.9 | 7.0 | 9.8 | 0.4 | 24.5 | 1.7 | 4.0 | 0.0 |

In all, each second: {'disk_read_kb': 450394, 'disk_written_kb': 253351, 'links_sent_bytes_total{lane="query"}': 82523728, 'links_sent_frames_total{lane="query"}': 211735, 'paths_checks_total': 15408, 'paths_dropped_total': 72007, 'paths_frames_total': 18360, 'paths_mappings_total': 489, 'paths_probes_total': 1325442, 'paths_starts_total': 12620, 'paths_visits_total': 8482, 'query_cache_hits_total': 227821, 'query_cache_misses_total': 445971, 'query_refusals_total{reason="backlog"}': 66, 'query_refusals_total{reason="keeper_full"}': 4}

## b2-usual-200, from 6 of 6 drivers

{'complete': 5106, 'busy busy': 843}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5949 | 1.41 | inf | inf | inf |
| complete | 5106 | 1.2 | 3.07 | 5.12 | 8.83 |
| from 0 rows, no loop | 2003 | 0.897 | 2.69 | 3.52 | 4.84 |
| from 0 rows, a loop | 435 | 1.14 | 2.9 | 3.54 | 5.51 |
| from 1,000 rows, no loop | 735 | 1.18 | 3.06 | 3.85 | 4.51 |
| from 1,000 rows, a loop | 1036 | 1.3 | 3.18 | 4.49 | 6.18 |
| from 5,000 rows, no loop | 8 | 1.41 | 3.18 | 3.18 | 3.18 |
| from 5,000 rows, a loop | 700 | 1.7 | 3.63 | 5.92 | 6.46 |
| from 20,000 rows, a loop | 178 | 2.16 | 4.89 | 7.14 | 7.64 |
| from 100,000 rows, a loop | 11 | 5.43 | 8.55 | 8.83 | 8.83 |

The slowest 1% of the complete: median 17,207 rows; 52 of 52 met a loop; origins {'n49': 8, 'n58': 6, 'n134': 4, 'n206': 3, 'n24': 2, 'n62': 2}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 20.0 | 3.7 | 18.0 | 5.2 | 0.3 | 52.7 | 4.7 | 0.2 | 15.4 | 0.9 | 2.0 | 0.0 |
| the busiest tenth | 28.3 | 7.6 | 26.6 | 19.3 | 0.8 | 17.4 | 6.6 | 0.2 | 23.9 | 1.3 | 3.1 | 0.0 |
| n21 | 28.7 | 9.9 | 39.2 | 20.5 | 0.2 | 1.4 | 8.5 | 0.6 | 22.7 | 1.6 | 4.2 | 0.0 |
| n58 | 30.7 | 8.7 | 37.4 | 20.9 | 0.1 | 2.2 | 8.5 | 0.3 | 23.0 | 2.0 | 4.3 | 0.0 |
| n49 | 28.5 | 8.3 | 36.9 | 20.0 | 0.3 | 6.2 | 6.8 | 0.4 | 23.2 | 1.8 | 3.4 | 0.0 |
| n75 | 25.2 | 8.0 | 28.7 | 30.3 | 0.3 | 7.4 | 7.2 | 0.2 | 19.2 | 2.0 | 3.6 | 0.0 |
| n52 | 26.4 | 8.2 | 25.1 | 32.2 | 0.6 | 7.5 | 8.9 | 0.2 | 19.5 | 1.1 | 3.9 | 0.1 |
| n250 | 16.2 | 4.4 | 13.7 | 57.0 | 0.1 | 8.6 | 5.7 | 0.2 | 10.8 | 0.8 | 2.5 | 0.0 |

In all, each second: {'disk_read_kb': 357755, 'disk_written_kb': 196154, 'links_sent_bytes_total{lane="query"}': 86400711, 'links_sent_frames_total{lane="query"}': 236357, 'paths_checks_total': 16912, 'paths_dropped_total': 45022, 'paths_frames_total': 13788, 'paths_mappings_total': 244, 'paths_probes_total': 1143908, 'paths_starts_total': 13947, 'paths_visits_total': 3195, 'query_cache_hits_total': 418376, 'query_cache_misses_total': 303982, 'query_refusals_total{reason="backlog"}': 29, 'query_refusals_total{reason="keeper_full"}': 6, 'query_refusals_total{reason="origin_full"}': 1}

## b2-new-600, from 6 of 6 drivers

{'busy busy': 12298, 'complete': 5606}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 17904 | inf | inf | inf | inf |
| complete | 5606 | 1.77 | 2.93 | 5.48 | 8.59 |
| from 0 rows, no loop | 2199 | 1.49 | 2.51 | 3.4 | 7.07 |
| from 0 rows, a loop | 505 | 1.76 | 2.8 | 4.17 | 5.56 |
| from 1,000 rows, no loop | 692 | 1.69 | 2.61 | 4.25 | 8.42 |
| from 1,000 rows, a loop | 1256 | 1.87 | 2.92 | 5.11 | 8.59 |
| from 5,000 rows, no loop | 18 | 2.01 | 3.52 | 3.53 | 3.53 |
| from 5,000 rows, a loop | 746 | 2.19 | 3.87 | 6.28 | 8.59 |
| from 20,000 rows, a loop | 178 | 2.92 | 5.26 | 6.68 | 7.65 |
| from 100,000 rows, a loop | 12 | 5.58 | 8.04 | 8.5 | 8.5 |

The slowest 1% of the complete: median 17,151 rows; 50 of 57 met a loop; origins {'n204': 6, 'n32': 5, 'n202': 4, 'n44': 3, 'n82': 2, 'n38': 2}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 18.6 | 3.8 | 19.5 | 5.2 | 0.4 | 52.6 | 3.9 | 0.2 | 14.8 | 0.8 | 2.1 | 0.0 |
| the busiest tenth | 26.6 | 7.8 | 29.9 | 20.2 | 0.8 | 14.7 | 5.6 | 0.2 | 23.2 | 1.3 | 3.2 | 0.0 |
| n21 | 30.5 | 10.1 | 37.1 | 18.3 | 0.7 | 3.4 | 9.0 | 0.6 | 23.9 | 1.7 | 4.1 | 0.0 |
| n62 | 30.7 | 8.8 | 37.9 | 18.3 | 0.2 | 4.1 | 8.7 | 0.3 | 22.3 | 1.7 | 5.5 | 0.0 |
| n35 | 28.5 | 8.2 | 38.4 | 18.9 | 1.1 | 4.9 | 7.2 | 0.1 | 21.2 | 2.0 | 5.2 | 0.0 |
| n202 | 13.7 | 2.9 | 15.8 | 61.9 | 0.0 | 5.8 | 5.4 | 0.1 | 7.4 | 0.9 | 2.3 | 0.0 |
| n204 | 13.6 | 3.4 | 17.3 | 59.3 | 0.2 | 6.2 | 5.0 | 0.1 | 8.4 | 0.8 | 2.1 | 0.0 |
| n20 | 26.3 | 11.4 | 36.4 | 16.7 | 1.6 | 7.6 | 4.4 | 0.3 | 26.9 | 1.4 | 3.6 | 0.0 |

In all, each second: {'disk_read_kb': 404572, 'disk_written_kb': 194919, 'links_sent_bytes_total{lane="query"}': 92272966, 'links_sent_frames_total{lane="query"}': 275131, 'paths_checks_total': 18876, 'paths_dropped_total': 29685, 'paths_frames_total': 16335, 'paths_mappings_total': 460, 'paths_probes_total': 912699, 'paths_starts_total': 14858, 'paths_visits_total': 6114, 'query_cache_hits_total': 400533, 'query_cache_misses_total': 373492, 'query_refusals_total{reason="backlog"}': 255, 'query_refusals_total{reason="keeper_full"}': 142, 'query_refusals_total{reason="origin_full"}': 4}

## b3-warm-up, from 6 of 6 drivers

{'complete': 6731, 'busy busy': 2253, 'incomplete deadline': 1}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 8985 | 1.83 | inf | inf | inf |
| complete | 6731 | 1.02 | 6.59 | 9.34 | 10.2 |
| from 0 rows, no loop | 2622 | 0.71 | 6.27 | 9.2 | 9.97 |
| from 0 rows, a loop | 599 | 0.745 | 6.82 | 9.31 | 9.86 |
| from 1,000 rows, no loop | 913 | 0.937 | 6.38 | 9.48 | 9.91 |
| from 1,000 rows, a loop | 1389 | 1.05 | 7.02 | 9.48 | 10.2 |
| from 5,000 rows, no loop | 14 | 1.72 | 7.54 | 9.22 | 9.22 |
| from 5,000 rows, a loop | 959 | 1.44 | 6.79 | 9.38 | 10.1 |
| from 20,000 rows, a loop | 223 | 2.55 | 7.77 | 9.6 | 10.1 |
| from 100,000 rows, a loop | 12 | 5.68 | 8.5 | 9.03 | 9.03 |

The slowest 1% of the complete: median 1,878 rows; 36 of 68 met a loop; origins {'n64': 3, 'n40': 3, 'n78': 2, 'n28': 2, 'n49': 2, 'n51': 2}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 29.9 | 3.9 | 15.0 | 4.3 | 0.2 | 46.7 | 12.1 | 0.2 | 16.9 | 1.1 | 2.5 | 0.0 |
| the busiest tenth | 41.8 | 7.4 | 22.4 | 13.5 | 0.3 | 14.7 | 17.1 | 0.3 | 25.4 | 1.6 | 3.4 | 0.1 |
| n62 | 45.6 | 7.9 | 30.2 | 15.5 | 0.0 | 0.8 | 18.8 | 0.3 | 23.0 | 1.8 | 5.7 | 2.3 |
| n21 | 42.7 | 9.2 | 30.9 | 15.9 | 0.1 | 1.3 | 17.4 | 0.6 | 26.6 | 1.7 | 4.3 | 0.1 |
| n35 | 43.4 | 8.0 | 30.6 | 16.1 | 0.1 | 2.0 | 18.1 | 0.3 | 24.3 | 1.9 | 5.3 | 0.0 |
| n191 | 26.8 | 5.6 | 14.4 | 49.0 | 0.2 | 3.9 | 14.0 | 0.2 | 12.6 | 1.3 | 3.5 | 0.0 |
| n58 | 46.3 | 7.1 | 27.1 | 14.1 | 0.0 | 5.3 | 19.6 | 0.4 | 25.5 | 2.6 | 3.9 | 0.0 |
| n84 | 45.0 | 7.6 | 24.2 | 16.9 | 0.1 | 6.2 | 19.8 | 0.3 | 25.0 | 1.9 | 4.4 | 0.0 |

In all, each second: {'disk_read_kb': 356551, 'disk_written_kb': 223958, 'links_sent_bytes_total{lane="query"}': 60878708, 'links_sent_frames_total{lane="query"}': 141124, 'paths_checks_total': 10945, 'paths_dropped_total': 39854, 'paths_frames_total': 15360, 'paths_mappings_total': 209, 'paths_probes_total': 1223959, 'paths_starts_total': 10257, 'paths_visits_total': 4780, 'query_cache_hits_total': 159754, 'query_cache_misses_total': 341581, 'query_refusals_total{reason="backlog"}': 24, 'query_refusals_total{reason="keeper_full"}': 8, 'query_refusals_total{reason="late"}': 2, 'query_refusals_total{reason="origin_full"}': 3}

## b3-new-50, from 6 of 6 drivers

{'complete': 1482}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 1482 | 0.414 | 0.749 | 1.25 | 2.92 |
| complete | 1482 | 0.414 | 0.749 | 1.25 | 2.92 |
| from 0 rows, no loop | 578 | 0.327 | 0.44 | 0.809 | 0.892 |
| from 0 rows, a loop | 118 | 0.356 | 0.499 | 0.671 | 0.706 |
| from 1,000 rows, no loop | 188 | 0.43 | 0.579 | 0.946 | 1.04 |
| from 1,000 rows, a loop | 365 | 0.492 | 0.662 | 0.898 | 0.991 |
| from 5,000 rows, no loop | 5 | 0.689 | 1.01 | 1.01 | 1.01 |
| from 5,000 rows, a loop | 188 | 0.724 | 0.993 | 1.43 | 1.43 |
| from 20,000 rows, a loop | 40 | 1.15 | 2 | 2.92 | 2.92 |

The slowest 1% of the complete: median 58,416 rows; 15 of 15 met a loop; origins {'n191': 1, 'n343': 1, 'n160': 1, 'n134': 1, 'n57': 1, 'n42': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 14.0 | 2.4 | 10.8 | 2.8 | 0.2 | 69.8 | 3.0 | 0.1 | 10.4 | 0.8 | 1.5 | 0.0 |
| the busiest tenth | 27.3 | 5.5 | 14.3 | 13.9 | 0.4 | 38.5 | 4.7 | 0.2 | 24.0 | 1.1 | 2.1 | 0.0 |
| n191 | 12.5 | 4.0 | 13.7 | 53.8 | 0.9 | 15.1 | 5.2 | 0.0 | 7.0 | 1.3 | 2.1 | 0.0 |
| n139 | 13.0 | 3.9 | 10.6 | 52.2 | 0.8 | 19.5 | 3.5 | 0.1 | 9.9 | 0.9 | 1.9 | 0.0 |
| n285 | 11.1 | 2.4 | 11.5 | 53.4 | 0.1 | 21.6 | 5.6 | 0.0 | 4.0 | 1.2 | 2.1 | 0.0 |
| n342 | 19.2 | 2.7 | 9.8 | 43.3 | 0.0 | 24.9 | 4.5 | 0.1 | 13.9 | 1.0 | 1.7 | 0.0 |
| n250 | 8.2 | 2.8 | 11.2 | 51.2 | 0.1 | 26.4 | 3.6 | 0.0 | 3.8 | 0.9 | 2.1 | 0.0 |
| n75 | 23.1 | 6.8 | 18.3 | 23.0 | 0.7 | 28.0 | 4.7 | 0.2 | 20.7 | 1.2 | 2.5 | 0.0 |

In all, each second: {'disk_read_kb': 246010, 'disk_written_kb': 204948, 'links_sent_bytes_total{lane="query"}': 28667588, 'links_sent_frames_total{lane="query"}': 59294, 'paths_checks_total': 3774, 'paths_dropped_total': 22149, 'paths_frames_total': 11747, 'paths_mappings_total': 8, 'paths_probes_total': 1139113, 'paths_starts_total': 3643, 'paths_visits_total': 875, 'query_cache_hits_total': 57099, 'query_cache_misses_total': 116924}

## b3-new-200, from 6 of 6 drivers

{'complete': 7469, 'busy busy': 558}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 8027 | 0.782 | 2.49 | inf | inf |
| complete | 7469 | 0.732 | 2.04 | 3.13 | 11.2 |
| from 0 rows, no loop | 2916 | 0.528 | 1.63 | 2.51 | 5.65 |
| from 0 rows, a loop | 629 | 0.619 | 1.88 | 2.53 | 2.92 |
| from 1,000 rows, no loop | 958 | 0.726 | 1.94 | 2.7 | 3.53 |
| from 1,000 rows, a loop | 1650 | 0.783 | 2.14 | 3.03 | 5.87 |
| from 5,000 rows, no loop | 22 | 0.909 | 2.33 | 2.58 | 2.58 |
| from 5,000 rows, a loop | 1014 | 1.06 | 2.29 | 3.54 | 11.2 |
| from 20,000 rows, a loop | 266 | 1.64 | 3.05 | 5.84 | 10.1 |
| from 100,000 rows, a loop | 14 | 3.72 | 6.32 | 6.37 | 6.37 |

The slowest 1% of the complete: median 17,222 rows; 66 of 75 met a loop; origins {'n139': 10, 'n21': 9, 'n53': 6, 'n75': 3, 'n39': 2, 'n25': 2}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 16.4 | 3.1 | 16.6 | 4.1 | 0.3 | 59.6 | 4.9 | 0.1 | 11.0 | 0.9 | 1.8 | 0.0 |
| the busiest tenth | 28.2 | 7.1 | 23.6 | 16.8 | 0.4 | 23.9 | 6.8 | 0.2 | 23.6 | 1.3 | 2.6 | 0.0 |
| n191 | 15.3 | 4.4 | 15.3 | 59.8 | 0.3 | 4.8 | 7.2 | 0.1 | 8.2 | 1.1 | 2.5 | 0.0 |
| n21 | 32.0 | 11.2 | 35.2 | 16.5 | 0.0 | 5.0 | 9.9 | 0.5 | 26.5 | 1.6 | 3.2 | 0.0 |
| n35 | 33.0 | 9.0 | 33.1 | 14.1 | 0.6 | 10.1 | 9.2 | 0.2 | 25.7 | 1.8 | 4.0 | 0.0 |
| n285 | 17.2 | 3.9 | 15.5 | 52.6 | 0.5 | 10.3 | 6.9 | 0.2 | 10.2 | 1.0 | 2.2 | 0.0 |
| n75 | 28.1 | 8.8 | 29.4 | 21.4 | 0.8 | 11.4 | 8.7 | 0.2 | 21.7 | 1.8 | 3.4 | 0.1 |
| n33 | 31.5 | 11.3 | 30.3 | 13.4 | 0.5 | 13.0 | 7.0 | 0.3 | 30.4 | 1.4 | 2.5 | 0.0 |

In all, each second: {'disk_read_kb': 328346, 'disk_written_kb': 285593, 'links_sent_bytes_total{lane="query"}': 79693118, 'links_sent_frames_total{lane="query"}': 201681, 'paths_checks_total': 17870, 'paths_dropped_total': 1706, 'paths_frames_total': 10791, 'paths_mappings_total': 34, 'paths_probes_total': 453383, 'paths_starts_total': 16911, 'paths_visits_total': 963, 'query_cache_hits_total': 316203, 'query_cache_misses_total': 485278, 'query_refusals_total{reason="backlog"}': 10, 'query_refusals_total{reason="keeper_full"}': 4}

## b3-usual-200, from 6 of 6 drivers

{'complete': 5963}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5963 | 0.565 | 1.01 | 1.79 | 6.03 |
| complete | 5963 | 0.565 | 1.01 | 1.79 | 6.03 |
| from 0 rows, no loop | 2236 | 0.425 | 0.683 | 1.02 | 2.2 |
| from 0 rows, a loop | 549 | 0.464 | 0.687 | 1.02 | 1.13 |
| from 1,000 rows, no loop | 889 | 0.584 | 0.867 | 1.1 | 1.45 |
| from 1,000 rows, a loop | 1176 | 0.632 | 0.94 | 1.45 | 2.58 |
| from 5,000 rows, no loop | 19 | 0.797 | 1.28 | 1.54 | 1.54 |
| from 5,000 rows, a loop | 851 | 0.886 | 1.27 | 1.86 | 3.95 |
| from 20,000 rows, a loop | 232 | 1.33 | 2.04 | 3.77 | 5.12 |
| from 100,000 rows, a loop | 11 | 2.43 | 4.79 | 6.03 | 6.03 |

The slowest 1% of the complete: median 44,890 rows; 59 of 60 met a loop; origins {'n58': 14, 'n49': 5, 'n55': 4, 'n88': 2, 'n56': 1, 'n39': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 14.3 | 3.0 | 16.3 | 3.9 | 0.3 | 62.2 | 3.5 | 0.1 | 10.5 | 0.8 | 1.7 | 0.1 |
| the busiest tenth | 24.3 | 6.5 | 22.5 | 18.8 | 0.6 | 27.3 | 4.8 | 0.2 | 21.5 | 1.2 | 2.3 | 0.0 |
| n191 | 12.1 | 4.5 | 16.3 | 60.2 | 0.5 | 6.4 | 4.9 | 0.0 | 7.7 | 1.0 | 2.4 | 0.1 |
| n115 | 17.5 | 7.3 | 24.1 | 41.3 | 0.5 | 9.2 | 6.3 | 0.1 | 13.5 | 1.5 | 2.7 | 0.0 |
| n58 | 31.5 | 7.6 | 34.3 | 16.1 | 0.1 | 10.4 | 7.7 | 0.2 | 24.3 | 2.4 | 3.3 | 0.0 |
| n21 | 30.7 | 10.2 | 33.6 | 13.7 | 0.3 | 11.4 | 8.1 | 0.3 | 26.5 | 1.7 | 3.1 | 0.1 |
| n75 | 18.6 | 7.0 | 23.0 | 36.7 | 0.9 | 13.8 | 3.9 | 0.2 | 16.8 | 1.3 | 2.5 | 0.0 |
| n49 | 25.2 | 8.2 | 37.1 | 15.2 | 0.4 | 13.9 | 3.9 | 0.2 | 23.7 | 1.9 | 2.7 | 0.0 |

In all, each second: {'disk_read_kb': 371252, 'disk_written_kb': 232623, 'links_sent_bytes_total{lane="query"}': 85342899, 'links_sent_frames_total{lane="query"}': 202848, 'paths_checks_total': 18832, 'paths_dropped_total': 1789, 'paths_frames_total': 10830, 'paths_mappings_total': 11, 'paths_probes_total': 586432, 'paths_starts_total': 18047, 'paths_visits_total': 679, 'query_cache_hits_total': 531089, 'query_cache_misses_total': 338342}

## b3-new-600, from 6 of 6 drivers

{'busy busy': 10202, 'complete': 7871}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 18073 | inf | inf | inf | inf |
| complete | 7871 | 1.39 | 2.69 | 4.33 | 10 |
| from 0 rows, no loop | 2965 | 1.13 | 2.45 | 3.32 | 7.42 |
| from 0 rows, a loop | 609 | 1.28 | 2.58 | 3.57 | 5.58 |
| from 1,000 rows, no loop | 1030 | 1.39 | 2.63 | 3.62 | 5.26 |
| from 1,000 rows, a loop | 1829 | 1.42 | 2.7 | 4.32 | 8.5 |
| from 5,000 rows, no loop | 31 | 1.42 | 2.45 | 4.41 | 4.41 |
| from 5,000 rows, a loop | 1094 | 1.64 | 2.96 | 5.17 | 7.13 |
| from 20,000 rows, a loop | 298 | 2.14 | 3.97 | 7.29 | 7.5 |
| from 100,000 rows, a loop | 15 | 4.82 | 8.46 | 10 | 10 |

The slowest 1% of the complete: median 8,827 rows; 65 of 79 met a loop; origins {'n62': 10, 'n20': 9, 'n27': 8, 'n32': 6, 'n115': 4, 'n29': 2}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 15.2 | 3.6 | 19.6 | 4.6 | 0.3 | 56.7 | 3.2 | 0.2 | 12.1 | 0.9 | 1.9 | 0.0 |
| the busiest tenth | 25.8 | 8.1 | 29.6 | 18.0 | 0.6 | 18.0 | 4.1 | 0.3 | 24.5 | 1.4 | 2.6 | 0.0 |
| n20 | 26.2 | 10.2 | 36.6 | 18.9 | 0.4 | 7.6 | 4.9 | 0.3 | 25.4 | 1.6 | 2.9 | 0.0 |
| n33 | 26.1 | 11.4 | 36.7 | 17.6 | 0.6 | 7.7 | 3.4 | 0.3 | 28.9 | 1.4 | 2.4 | 0.0 |
| n21 | 26.4 | 11.4 | 37.3 | 16.7 | 0.3 | 7.9 | 4.1 | 0.3 | 27.5 | 1.6 | 3.3 | 0.0 |
| n75 | 20.8 | 7.9 | 30.9 | 31.9 | 0.5 | 8.0 | 4.1 | 0.2 | 18.9 | 1.7 | 3.2 | 0.0 |
| n24 | 27.2 | 9.8 | 36.7 | 17.2 | 0.4 | 8.7 | 4.5 | 0.3 | 26.7 | 1.5 | 2.8 | 0.1 |
| n62 | 30.5 | 8.2 | 36.1 | 15.8 | 0.2 | 9.2 | 7.7 | 0.1 | 24.4 | 1.8 | 3.5 | 0.0 |

In all, each second: {'disk_read_kb': 421483, 'disk_written_kb': 199501, 'links_sent_bytes_total{lane="query"}': 111627490, 'links_sent_frames_total{lane="query"}': 286217, 'paths_checks_total': 24115, 'paths_dropped_total': 4257, 'paths_frames_total': 13174, 'paths_mappings_total': 214, 'paths_probes_total': 471115, 'paths_starts_total': 22702, 'paths_visits_total': 3185, 'query_cache_hits_total': 603849, 'query_cache_misses_total': 523038, 'query_refusals_total{reason="backlog"}': 276, 'query_refusals_total{reason="keeper_full"}': 57, 'query_refusals_total{reason="origin_full"}': 2}

## b4-new-200, from 6 of 6 drivers

{'busy busy': 4388, 'complete': 2831, 'incomplete deadline': 859}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 8078 | inf | inf | inf | inf |
| complete | 2831 | 3.11 | 8.53 | 9.89 | 10.6 |
| from 0 rows, no loop | 1140 | 2.61 | 8.68 | 9.88 | 10 |
| from 0 rows, a loop | 238 | 3.27 | 9.05 | 9.94 | 10.1 |
| from 1,000 rows, no loop | 359 | 3.13 | 8.22 | 9.95 | 10 |
| from 1,000 rows, a loop | 643 | 3.41 | 8.41 | 9.81 | 10.1 |
| from 5,000 rows, no loop | 7 | 4.56 | 9.99 | 9.99 | 9.99 |
| from 5,000 rows, a loop | 357 | 3.57 | 8.13 | 9.92 | 10.1 |
| from 20,000 rows, a loop | 80 | 4.01 | 8.23 | 10.1 | 10.1 |
| from 100,000 rows, a loop | 7 | 5.27 | 10.6 | 10.6 | 10.6 |

The slowest 1% of the complete: median 1,136 rows; 13 of 29 met a loop; origins {'n23': 1, 'n188': 1, 'n266': 1, 'n191': 1, 'n315': 1, 'n284': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 32.5 | 4.1 | 17.5 | 7.0 | 0.2 | 38.6 | 15.6 | 0.2 | 15.8 | 1.2 | 2.9 | 0.0 |
| the busiest tenth | 40.6 | 7.5 | 26.1 | 18.7 | 0.2 | 6.9 | 18.2 | 0.2 | 23.2 | 1.6 | 3.8 | 0.0 |
| n21 | 36.3 | 8.6 | 35.1 | 19.9 | 0.0 | 0.1 | 14.3 | 0.4 | 22.8 | 1.8 | 4.5 | 0.1 |
| n55 | 28.9 | 8.1 | 24.9 | 37.8 | 0.1 | 0.2 | 13.3 | 0.1 | 16.9 | 1.6 | 3.9 | 0.0 |
| n23 | 41.2 | 7.3 | 33.4 | 17.8 | 0.0 | 0.2 | 16.8 | 0.3 | 23.9 | 2.5 | 3.7 | 0.0 |
| n62 | 42.1 | 7.6 | 32.3 | 17.2 | 0.0 | 0.8 | 17.1 | 0.1 | 22.2 | 2.4 | 6.5 | 0.1 |
| n75 | 40.7 | 8.7 | 28.7 | 20.3 | 0.1 | 1.6 | 19.9 | 0.2 | 21.4 | 1.8 | 4.9 | 0.0 |
| n52 | 29.1 | 7.8 | 21.1 | 39.5 | 0.2 | 2.2 | 15.8 | 0.1 | 15.4 | 1.4 | 3.3 | 0.0 |

In all, each second: {'disk_read_kb': 364094, 'disk_written_kb': 286218, 'links_sent_bytes_total{lane="query"}': 53538537, 'links_sent_frames_total{lane="query"}': 157620, 'paths_checks_total': 10830, 'paths_dropped_total': 8340, 'paths_frames_total': 13111, 'paths_mappings_total': 282, 'paths_probes_total': 592218, 'paths_starts_total': 7607, 'paths_visits_total': 3885, 'query_cache_hits_total': 63394, 'query_cache_misses_total': 394525, 'query_refusals_total{reason="backlog"}': 107, 'query_refusals_total{reason="keeper_full"}': 15, 'query_refusals_total{reason="late"}': 15, 'query_refusals_total{reason="origin_full"}': 9}

## b4-usual-200, from 6 of 6 drivers

{'complete': 5025, 'busy busy': 961, 'incomplete deadline': 1}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5987 | 1.5 | inf | inf | inf |
| complete | 5025 | 1.24 | 3.1 | 4.59 | 8.29 |
| from 0 rows, no loop | 1894 | 0.853 | 2.81 | 4.06 | 6.25 |
| from 0 rows, a loop | 434 | 1.05 | 2.77 | 4.05 | 4.76 |
| from 1,000 rows, no loop | 745 | 1.3 | 3.12 | 4.34 | 8.24 |
| from 1,000 rows, a loop | 1045 | 1.32 | 3.11 | 4.27 | 6.71 |
| from 5,000 rows, no loop | 15 | 2.26 | 3.67 | 4.01 | 4.01 |
| from 5,000 rows, a loop | 692 | 1.69 | 3.53 | 5.23 | 8.29 |
| from 20,000 rows, a loop | 186 | 2.47 | 4.46 | 6.59 | 7.51 |
| from 100,000 rows, a loop | 14 | 4.42 | 6.31 | 6.37 | 6.37 |

The slowest 1% of the complete: median 15,062 rows; 39 of 51 met a loop; origins {'n55': 15, 'n58': 10, 'n60': 3, 'n134': 3, 'n62': 2, 'n83': 2}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 20.7 | 3.5 | 16.3 | 4.8 | 0.2 | 54.4 | 7.1 | 0.2 | 13.2 | 1.1 | 2.0 | 0.0 |
| the busiest tenth | 35.2 | 7.6 | 24.4 | 15.7 | 0.3 | 16.8 | 11.8 | 0.3 | 25.1 | 1.7 | 2.9 | 0.0 |
| n55 | 27.7 | 9.2 | 28.6 | 34.2 | 0.0 | 0.3 | 10.6 | 0.3 | 19.2 | 2.1 | 3.6 | 0.0 |
| n58 | 40.4 | 7.3 | 32.4 | 18.2 | 0.0 | 1.6 | 14.2 | 0.4 | 23.8 | 3.6 | 3.8 | 0.0 |
| n75 | 32.4 | 9.7 | 31.1 | 23.3 | 0.3 | 3.1 | 15.0 | 0.2 | 19.9 | 2.1 | 3.9 | 0.0 |
| n21 | 39.0 | 10.2 | 31.1 | 16.3 | 0.1 | 3.3 | 15.1 | 0.5 | 26.9 | 1.9 | 3.7 | 0.0 |
| n35 | 38.0 | 10.0 | 30.6 | 17.5 | 0.4 | 3.4 | 15.1 | 0.4 | 24.6 | 2.3 | 4.2 | 0.1 |
| n62 | 42.5 | 8.9 | 29.8 | 14.8 | 0.1 | 3.9 | 18.8 | 0.2 | 24.3 | 2.3 | 4.5 | 0.0 |

In all, each second: {'disk_read_kb': 433359, 'disk_written_kb': 206318, 'links_sent_bytes_total{lane="query"}': 77882587, 'links_sent_frames_total{lane="query"}': 183651, 'paths_checks_total': 16074, 'paths_dropped_total': 8876, 'paths_frames_total': 14189, 'paths_mappings_total': 63, 'paths_probes_total': 727999, 'paths_starts_total': 14875, 'paths_visits_total': 3573, 'query_cache_hits_total': 314053, 'query_cache_misses_total': 449681, 'query_refusals_total{reason="backlog"}': 57, 'query_refusals_total{reason="origin_full"}': 1}

## b4-new-600, from 6 of 6 drivers

{'busy busy': 11666, 'complete': 6361}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 18027 | inf | inf | inf | inf |
| complete | 6361 | 2.18 | 4.49 | 7 | 10.6 |
| from 0 rows, no loop | 2529 | 1.86 | 3.98 | 6.17 | 8.24 |
| from 0 rows, a loop | 542 | 1.99 | 4.28 | 6.56 | 7.12 |
| from 1,000 rows, no loop | 821 | 2.21 | 4.58 | 7 | 7.99 |
| from 1,000 rows, a loop | 1349 | 2.31 | 4.85 | 6.97 | 8.05 |
| from 5,000 rows, no loop | 19 | 2.32 | 3.56 | 3.83 | 3.83 |
| from 5,000 rows, a loop | 864 | 2.55 | 5.13 | 7.36 | 8.92 |
| from 20,000 rows, a loop | 226 | 3.07 | 5.91 | 8.17 | 8.68 |
| from 100,000 rows, a loop | 11 | 7.5 | 8.2 | 10.6 | 10.6 |

The slowest 1% of the complete: median 5,604 rows; 48 of 64 met a loop; origins {'n55': 5, 'n43': 3, 'n53': 3, 'n263': 3, 'n8': 3, 'n23': 2}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 18.5 | 3.7 | 19.3 | 5.1 | 0.2 | 53.3 | 5.7 | 0.2 | 12.6 | 1.0 | 2.0 | 0.0 |
| the busiest tenth | 29.3 | 7.5 | 27.2 | 19.9 | 0.3 | 15.8 | 8.3 | 0.3 | 22.9 | 1.6 | 2.8 | 0.0 |
| n55 | 23.0 | 8.6 | 27.4 | 40.2 | 0.1 | 0.7 | 9.2 | 0.4 | 16.3 | 1.5 | 3.0 | 0.0 |
| n21 | 30.4 | 10.9 | 36.7 | 17.9 | 0.1 | 4.0 | 8.7 | 0.5 | 25.7 | 2.0 | 3.1 | 0.0 |
| n52 | 16.0 | 5.6 | 19.7 | 54.0 | 0.4 | 4.2 | 5.6 | 0.2 | 11.3 | 1.3 | 2.6 | 0.0 |
| n85 | 22.1 | 8.3 | 26.6 | 35.9 | 0.6 | 6.6 | 6.8 | 0.3 | 18.3 | 1.4 | 2.7 | 0.0 |
| n23 | 31.7 | 10.0 | 33.4 | 16.0 | 0.2 | 8.7 | 8.6 | 0.3 | 27.1 | 1.8 | 3.1 | 0.0 |
| n230 | 13.1 | 4.2 | 15.3 | 58.2 | 0.1 | 9.1 | 6.6 | 0.0 | 6.4 | 1.1 | 2.5 | 0.0 |

In all, each second: {'disk_read_kb': 378993, 'disk_written_kb': 196380, 'links_sent_bytes_total{lane="query"}': 93816828, 'links_sent_frames_total{lane="query"}': 254099, 'paths_checks_total': 20775, 'paths_dropped_total': 4915, 'paths_frames_total': 13709, 'paths_mappings_total': 333, 'paths_probes_total': 426483, 'paths_starts_total': 18612, 'paths_visits_total': 3992, 'query_cache_hits_total': 374013, 'query_cache_misses_total': 541894, 'query_refusals_total{reason="backlog"}': 311, 'query_refusals_total{reason="keeper_full"}': 67, 'query_refusals_total{reason="origin_full"}': 2, 'query_refusals_total{reason="unstarted"}': 1}

## b4-beside-night, from 6 of 6 drivers

{'complete': 101226, 'busy busy': 17650, 'incomplete deadline': 183, 'incomplete limit': 7}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 119066 | 1.87 | inf | inf | inf |
| complete | 101226 | 1.63 | 3.95 | 7.68 | 10.7 |
| from 0 rows, no loop | 38508 | 1.3 | 3.07 | 6.57 | 9.89 |
| from 0 rows, a loop | 9000 | 1.46 | 3.13 | 6.56 | 9.9 |
| from 1,000 rows, no loop | 14075 | 1.67 | 3.89 | 7.44 | 9.95 |
| from 1,000 rows, a loop | 21310 | 1.71 | 3.88 | 7.44 | 10 |
| from 5,000 rows, no loop | 265 | 1.98 | 5.27 | 8.1 | 9.87 |
| from 5,000 rows, a loop | 14254 | 2.14 | 5.08 | 8.46 | 10.1 |
| from 20,000 rows, a loop | 3644 | 2.9 | 6.78 | 9.47 | 10.7 |
| from 100,000 rows, a loop | 170 | 5.53 | 9.14 | 10.6 | 10.7 |

The slowest 1% of the complete: median 6,002 rows; 747 of 1013 met a loop; origins {'n58': 92, 'n49': 83, 'n55': 57, 'n56': 48, 'n35': 42, 'n21': 34}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 22.1 | 5.6 | 29.0 | 8.5 | 0.2 | 34.7 | 2.4 | 0.7 | 21.6 | 0.6 | 1.9 | 0.0 |
| the busiest tenth | 25.0 | 9.4 | 38.8 | 24.3 | 0.4 | 2.1 | 3.1 | 0.8 | 26.1 | 0.8 | 2.7 | 0.0 |
| n35 | 22.7 | 8.7 | 43.1 | 23.2 | 2.3 | 0.0 | 3.4 | 0.7 | 21.7 | 1.0 | 3.6 | 0.0 |
| n62 | 24.3 | 8.4 | 43.6 | 23.5 | 0.1 | 0.0 | 4.7 | 0.7 | 21.4 | 1.0 | 3.9 | 0.0 |
| n58 | 25.9 | 8.3 | 42.8 | 22.9 | 0.1 | 0.0 | 3.7 | 0.7 | 24.0 | 1.3 | 3.3 | 0.0 |
| n37 | 26.0 | 9.1 | 41.6 | 23.1 | 0.1 | 0.0 | 3.8 | 0.8 | 24.3 | 1.1 | 4.0 | 0.0 |
| n56 | 24.2 | 9.0 | 43.5 | 23.1 | 0.2 | 0.1 | 3.5 | 0.7 | 24.4 | 1.0 | 2.8 | 0.0 |
| n49 | 23.7 | 9.2 | 42.9 | 23.8 | 0.2 | 0.1 | 2.4 | 0.7 | 25.4 | 1.0 | 2.6 | 0.0 |

In all, each second: {'disk_read_kb': 471006, 'disk_written_kb': 336915, 'links_sent_bytes_total{lane="query"}': 293709390, 'links_sent_frames_total{lane="query"}': 344120, 'paths_checks_total': 105245, 'paths_dropped_total': 84610, 'paths_frames_total': 50302, 'paths_mappings_total': 7274, 'paths_probes_total': 382435, 'paths_starts_total': 57894, 'paths_visits_total': 96590, 'query_cache_hits_total': 2522710, 'query_cache_misses_total': 969161, 'query_refusals_total{reason="backlog"}': 17, 'query_refusals_total{reason="late"}': 2, 'query_refusals_total{reason="origin_full"}': 9}

## b4-night, from 6 of 6 drivers

{'incomplete deadline': 398, 'complete': 2}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 400 | inf | inf | inf | inf |
| complete | 2 | 861 | 883 | 883 | 883 |
| from 100,000 rows, a loop | 2 | 861 | 883 | 883 | 883 |

The slowest 1% of the complete: median 1,414,310 rows; 1 of 1 met a loop; origins {'n35': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 19.2 | 4.8 | 25.0 | 6.7 | 0.2 | 44.1 | 1.6 | 0.5 | 19.5 | 0.4 | 1.0 | 0.0 |
| the busiest tenth | 25.4 | 9.3 | 34.8 | 19.7 | 0.6 | 10.1 | 2.2 | 0.8 | 28.3 | 0.6 | 1.5 | 0.1 |
| n20 | 23.3 | 11.8 | 41.3 | 22.9 | 0.5 | 0.1 | 2.3 | 0.9 | 27.8 | 0.6 | 1.7 | 0.1 |
| n24 | 23.7 | 12.1 | 41.5 | 22.1 | 0.4 | 0.1 | 2.2 | 0.9 | 29.4 | 0.6 | 1.4 | 0.1 |
| n21 | 22.4 | 11.1 | 42.5 | 23.5 | 0.4 | 0.1 | 2.3 | 0.8 | 26.7 | 0.6 | 1.6 | 0.1 |
| n33 | 24.7 | 12.6 | 40.5 | 21.6 | 0.5 | 0.2 | 1.8 | 0.9 | 31.3 | 0.6 | 1.3 | 0.1 |
| n32 | 26.5 | 12.0 | 39.3 | 21.4 | 0.6 | 0.2 | 1.8 | 1.0 | 32.5 | 0.5 | 1.4 | 0.1 |
| n23 | 25.7 | 11.4 | 40.7 | 21.2 | 0.8 | 0.2 | 2.0 | 1.0 | 30.6 | 0.5 | 1.6 | 0.1 |

In all, each second: {'disk_read_kb': 556162, 'disk_written_kb': 335821, 'links_sent_bytes_total{lane="query"}': 229057203, 'links_sent_frames_total{lane="query"}': 278369, 'paths_checks_total': 87081, 'paths_dropped_total': 93376, 'paths_frames_total': 51548, 'paths_mappings_total': 6409, 'paths_probes_total': 473587, 'paths_starts_total': 53452, 'paths_visits_total': 88707, 'query_cache_hits_total': 1875630, 'query_cache_misses_total': 727953, 'query_refusals_total{reason="backlog"}': 11, 'query_refusals_total{reason="late"}': 1, 'query_refusals_total{reason="origin_full"}': 6}

## w4-new-50, from 6 of 6 drivers

{'complete': 1493}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 1493 | 0.431 | 0.826 | 1.49 | 6.9 |
| complete | 1493 | 0.431 | 0.826 | 1.49 | 6.9 |
| from 0 rows, no loop | 552 | 0.333 | 0.482 | 1.22 | 2.65 |
| from 0 rows, a loop | 118 | 0.374 | 0.562 | 0.866 | 1.26 |
| from 1,000 rows, no loop | 209 | 0.426 | 0.667 | 1.18 | 1.46 |
| from 1,000 rows, a loop | 331 | 0.491 | 0.788 | 1.48 | 1.83 |
| from 5,000 rows, no loop | 2 | 0.39 | 1.15 | 1.15 | 1.15 |
| from 5,000 rows, a loop | 227 | 0.674 | 1.05 | 1.63 | 3.74 |
| from 20,000 rows, a loop | 52 | 0.972 | 1.36 | 2.28 | 2.28 |
| from 100,000 rows, a loop | 2 | 2.53 | 6.9 | 6.9 | 6.9 |

The slowest 1% of the complete: median 14,859 rows; 13 of 15 met a loop; origins {'n53': 2, 'n161': 2, 'n55': 2, 'n177': 1, 'n45': 1, 'n88': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 8.3 | 2.2 | 11.5 | 3.4 | 0.4 | 74.1 | 0.5 | 0.1 | 7.8 | 0.5 | 1.0 | 0.0 |
| the busiest tenth | 18.7 | 6.1 | 16.3 | 17.2 | 1.4 | 40.3 | 0.9 | 0.3 | 20.8 | 0.7 | 1.4 | 0.0 |
| n55 | 11.4 | 5.2 | 19.0 | 50.2 | 1.9 | 12.4 | 1.0 | 0.3 | 11.5 | 1.2 | 2.0 | 0.0 |
| n88 | 8.1 | 2.7 | 11.5 | 53.4 | 1.8 | 22.5 | 0.6 | 0.0 | 7.8 | 0.6 | 1.3 | 0.0 |
| n99 | 15.8 | 4.1 | 12.0 | 43.3 | 0.2 | 24.6 | 0.9 | 0.2 | 16.2 | 0.6 | 1.4 | 0.1 |
| n21 | 16.8 | 9.8 | 21.3 | 24.4 | 3.1 | 24.6 | 1.3 | 0.5 | 21.4 | 0.7 | 2.1 | 0.0 |
| n28 | 13.1 | 7.1 | 17.0 | 34.0 | 3.8 | 25.1 | 1.3 | 0.2 | 15.9 | 0.7 | 1.4 | 0.0 |
| n161 | 4.7 | 2.7 | 13.7 | 51.3 | 0.7 | 27.0 | 0.7 | 0.0 | 4.1 | 0.7 | 1.7 | 0.0 |

In all, each second: {'disk_read_kb': 518275, 'disk_written_kb': 180194, 'links_sent_bytes_total{lane="query"}': 32841801, 'links_sent_frames_total{lane="query"}': 72509, 'paths_checks_total': 5168, 'paths_dropped_total': 7752, 'paths_frames_total': 21955, 'paths_mappings_total': 60, 'paths_probes_total': 645392, 'paths_starts_total': 4840, 'paths_visits_total': 7722, 'query_cache_hits_total': 210076, 'query_cache_misses_total': 48517}

## w4-new-200, from 6 of 6 drivers

{'complete': 7974, 'busy busy': 8}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 7982 | 0.556 | 1.09 | 1.81 | inf |
| complete | 7974 | 0.556 | 1.09 | 1.77 | 9.11 |
| from 0 rows, no loop | 3022 | 0.405 | 0.819 | 1.29 | 2.1 |
| from 0 rows, a loop | 675 | 0.457 | 0.925 | 1.26 | 2.28 |
| from 1,000 rows, no loop | 1021 | 0.553 | 0.994 | 1.43 | 2.28 |
| from 1,000 rows, a loop | 1782 | 0.61 | 1.03 | 1.5 | 2.17 |
| from 5,000 rows, no loop | 27 | 0.79 | 1.56 | 2.08 | 2.08 |
| from 5,000 rows, a loop | 1131 | 0.85 | 1.29 | 1.9 | 2.27 |
| from 20,000 rows, a loop | 298 | 1.18 | 1.79 | 2.92 | 5.24 |
| from 100,000 rows, a loop | 18 | 2.79 | 6.6 | 9.11 | 9.11 |

The slowest 1% of the complete: median 28,156 rows; 72 of 80 met a loop; origins {'n230': 8, 'n93': 6, 'n35': 3, 'n23': 3, 'n209': 3, 'n236': 2}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 10.4 | 2.9 | 16.8 | 3.6 | 0.3 | 65.9 | 0.7 | 0.2 | 10.0 | 0.6 | 1.4 | 0.0 |
| the busiest tenth | 21.8 | 7.5 | 24.7 | 16.0 | 1.1 | 29.0 | 1.0 | 0.3 | 24.3 | 0.9 | 2.0 | 0.0 |
| n230 | 8.9 | 3.3 | 16.1 | 60.8 | 0.2 | 10.7 | 1.0 | 0.1 | 8.2 | 0.7 | 1.8 | 0.0 |
| n35 | 26.7 | 9.6 | 34.9 | 11.5 | 2.3 | 15.1 | 1.5 | 0.5 | 28.2 | 1.8 | 2.7 | 0.0 |
| n251 | 12.0 | 4.1 | 20.1 | 48.0 | 0.3 | 15.5 | 1.0 | 0.1 | 10.9 | 0.9 | 2.8 | 0.0 |
| n37 | 26.3 | 9.8 | 36.4 | 11.0 | 1.0 | 15.5 | 2.7 | 0.3 | 26.4 | 1.4 | 3.9 | 0.0 |
| n21 | 22.3 | 12.2 | 32.1 | 14.6 | 2.5 | 16.4 | 1.6 | 0.7 | 27.8 | 0.9 | 2.2 | 0.0 |
| n20 | 21.8 | 12.6 | 32.7 | 8.9 | 2.8 | 21.1 | 1.0 | 0.4 | 28.3 | 1.1 | 2.4 | 0.0 |

In all, each second: {'disk_read_kb': 547283, 'disk_written_kb': 201761, 'links_sent_bytes_total{lane="query"}': 89831942, 'links_sent_frames_total{lane="query"}': 219176, 'paths_checks_total': 19747, 'paths_dropped_total': 9119, 'paths_frames_total': 18769, 'paths_mappings_total': 43, 'paths_probes_total': 532928, 'paths_starts_total': 18965, 'paths_visits_total': 5658, 'query_cache_hits_total': 772203, 'query_cache_misses_total': 125732}

## w4-usual-200, from 6 of 6 drivers

{'complete': 5959}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5959 | 0.543 | 1.03 | 1.84 | 5.02 |
| complete | 5959 | 0.543 | 1.03 | 1.84 | 5.02 |
| from 0 rows, no loop | 2239 | 0.401 | 0.676 | 1.26 | 2.14 |
| from 0 rows, a loop | 497 | 0.444 | 0.772 | 1.4 | 1.7 |
| from 1,000 rows, no loop | 882 | 0.54 | 0.876 | 1.31 | 2.01 |
| from 1,000 rows, a loop | 1197 | 0.612 | 0.961 | 1.61 | 2.07 |
| from 5,000 rows, no loop | 13 | 0.705 | 0.823 | 1.02 | 1.02 |
| from 5,000 rows, a loop | 887 | 0.851 | 1.25 | 1.93 | 2.39 |
| from 20,000 rows, a loop | 223 | 1.21 | 1.79 | 2.74 | 5.02 |
| from 100,000 rows, a loop | 21 | 2.46 | 3.22 | 3.59 | 3.59 |

The slowest 1% of the complete: median 42,580 rows; 57 of 60 met a loop; origins {'n58': 9, 'n204': 6, 'n22': 5, 'n35': 4, 'n93': 3, 'n263': 3}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 10.6 | 2.9 | 16.6 | 3.1 | 0.3 | 66.6 | 0.8 | 0.1 | 10.0 | 0.6 | 1.4 | 0.0 |
| the busiest tenth | 19.9 | 7.0 | 24.6 | 17.9 | 1.0 | 29.5 | 1.2 | 0.2 | 21.9 | 0.9 | 2.0 | 0.0 |
| n55 | 19.5 | 7.1 | 28.6 | 31.6 | 0.4 | 12.9 | 1.4 | 0.3 | 20.1 | 1.4 | 2.7 | 0.0 |
| n20 | 22.9 | 11.4 | 36.2 | 14.7 | 1.4 | 13.3 | 1.8 | 0.8 | 26.2 | 1.5 | 2.3 | 0.0 |
| n230 | 8.6 | 2.7 | 16.4 | 58.5 | 0.3 | 13.5 | 1.2 | 0.0 | 7.2 | 0.6 | 1.5 | 0.0 |
| n75 | 14.6 | 5.1 | 20.1 | 44.7 | 0.5 | 15.0 | 1.4 | 0.0 | 14.9 | 0.7 | 2.3 | 0.0 |
| n35 | 24.3 | 9.1 | 37.8 | 12.0 | 1.5 | 15.3 | 1.4 | 0.1 | 25.9 | 1.3 | 3.0 | 0.0 |
| n58 | 27.1 | 8.0 | 34.5 | 11.6 | 0.2 | 18.4 | 1.2 | 0.3 | 27.3 | 1.9 | 2.7 | 0.0 |

In all, each second: {'disk_read_kb': 560668, 'disk_written_kb': 182889, 'links_sent_bytes_total{lane="query"}': 93906135, 'links_sent_frames_total{lane="query"}': 213835, 'paths_checks_total': 21511, 'paths_dropped_total': 4219, 'paths_frames_total': 19856, 'paths_mappings_total': 38, 'paths_probes_total': 576304, 'paths_starts_total': 20693, 'paths_visits_total': 6344, 'query_cache_hits_total': 886071, 'query_cache_misses_total': 88082}

## w4-new-600, from 6 of 6 drivers

{'busy busy': 10702, 'complete': 7217}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 17919 | inf | inf | inf | inf |
| complete | 7217 | 1.63 | 3.72 | 5.73 | 7.47 |
| from 0 rows, no loop | 2824 | 1.33 | 3.39 | 5.55 | 7 |
| from 0 rows, a loop | 621 | 1.55 | 3.54 | 5.58 | 5.91 |
| from 1,000 rows, no loop | 887 | 1.71 | 3.86 | 5.67 | 6.63 |
| from 1,000 rows, a loop | 1641 | 1.72 | 3.72 | 5.69 | 6.61 |
| from 5,000 rows, no loop | 24 | 1.8 | 4.12 | 5.53 | 5.53 |
| from 5,000 rows, a loop | 957 | 1.96 | 4.18 | 6 | 6.93 |
| from 20,000 rows, a loop | 252 | 2.14 | 5.36 | 6.9 | 7.47 |
| from 100,000 rows, a loop | 11 | 4.29 | 6.81 | 7.03 | 7.03 |

The slowest 1% of the complete: median 6,513 rows; 55 of 73 met a loop; origins {'n58': 4, 'n37': 3, 'n54': 3, 'n236': 3, 'n62': 2, 'n170': 2}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 11.4 | 3.2 | 19.8 | 3.3 | 0.3 | 62.1 | 0.7 | 0.2 | 10.8 | 0.7 | 1.5 | 0.0 |
| the busiest tenth | 20.4 | 7.8 | 30.7 | 17.7 | 1.0 | 22.4 | 1.0 | 0.4 | 22.7 | 1.1 | 2.3 | 0.0 |
| n21 | 20.7 | 10.8 | 43.2 | 22.5 | 0.8 | 1.9 | 1.8 | 1.6 | 23.4 | 1.2 | 2.6 | 0.0 |
| n20 | 23.3 | 10.7 | 39.1 | 19.6 | 0.9 | 6.4 | 1.0 | 1.0 | 25.1 | 2.2 | 3.1 | 0.1 |
| n22 | 22.8 | 11.1 | 39.6 | 18.4 | 1.3 | 6.8 | 1.6 | 0.5 | 27.2 | 1.4 | 2.1 | 0.0 |
| n75 | 12.4 | 5.9 | 27.8 | 45.0 | 1.0 | 8.0 | 1.3 | 0.2 | 12.5 | 1.3 | 2.5 | 0.0 |
| n230 | 8.3 | 3.3 | 17.6 | 61.4 | 0.3 | 9.2 | 1.1 | 0.3 | 7.1 | 0.8 | 1.8 | 0.0 |
| n32 | 22.6 | 10.7 | 38.5 | 15.8 | 1.6 | 10.8 | 1.4 | 0.5 | 27.5 | 1.0 | 1.9 | 0.0 |

In all, each second: {'disk_read_kb': 471410, 'disk_written_kb': 259881, 'links_sent_bytes_total{lane="query"}': 112822142, 'links_sent_frames_total{lane="query"}': 293697, 'paths_checks_total': 24478, 'paths_dropped_total': 13338, 'paths_frames_total': 23243, 'paths_mappings_total': 345, 'paths_probes_total': 470512, 'paths_starts_total': 22800, 'paths_visits_total': 11649, 'query_cache_hits_total': 916488, 'query_cache_misses_total': 124514, 'query_refusals_total{reason="backlog"}': 396, 'query_refusals_total{reason="keeper_full"}': 25, 'query_refusals_total{reason="origin_full"}': 1}

## w4-few-nights, from 6 of 60 drivers

{'complete': 42}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 42 | 51.8 | 72.4 | 83.7 | 83.7 |
| complete | 42 | 51.8 | 72.4 | 83.7 | 83.7 |
| from 100,000 rows, a loop | 42 | 51.8 | 72.4 | 83.7 | 83.7 |

The slowest 1% of the complete: median 1,679,893 rows; 1 of 1 met a loop; origins {'n363': 1}

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 9.3 | 2.6 | 13.0 | 3.0 | 0.3 | 71.8 | 0.3 | 0.2 | 10.1 | 0.1 | 0.2 | 0.0 |
| the busiest tenth | 27.0 | 8.2 | 23.1 | 13.1 | 1.3 | 27.2 | 1.4 | 1.0 | 27.9 | 0.5 | 0.2 | 0.0 |
| n362 | 38.5 | 5.9 | 32.4 | 14.5 | 0.0 | 8.7 | 1.4 | 1.4 | 36.5 | 0.4 | 0.2 | 0.0 |
| n62 | 39.2 | 8.1 | 28.1 | 13.9 | 0.7 | 10.0 | 3.2 | 2.4 | 31.9 | 1.3 | 0.3 | 0.0 |
| n29 | 16.4 | 10.3 | 19.6 | 39.2 | 2.7 | 11.8 | 0.1 | 0.4 | 25.4 | 0.1 | 0.2 | 0.0 |
| n125 | 32.1 | 7.0 | 22.6 | 25.2 | 0.2 | 12.9 | 2.8 | 0.8 | 26.0 | 1.1 | 0.2 | 0.0 |
| n21 | 26.3 | 18.1 | 23.9 | 11.1 | 4.3 | 16.3 | 0.3 | 1.3 | 42.0 | 0.1 | 0.2 | 0.0 |
| n301 | 36.4 | 5.3 | 31.2 | 10.2 | 0.0 | 17.0 | 2.9 | 1.3 | 26.5 | 1.0 | 0.2 | 0.0 |

In all, each second: {'disk_read_kb': 940982, 'disk_written_kb': 258236, 'links_sent_bytes_total{lane="query"}': 186198185, 'links_sent_frames_total{lane="query"}': 59329, 'paths_checks_total': 45106, 'paths_dropped_total': 19670, 'paths_frames_total': 36846, 'paths_mappings_total': 2011, 'paths_probes_total': 451493, 'paths_starts_total': 42196, 'paths_visits_total': 56009, 'query_cache_hits_total': 2237771, 'query_cache_misses_total': 403997}

## The night's last 285 s, with no audits beside it

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 400 | 13.3 | 3.3 | 16.9 | 3.1 | 0.3 | 63.2 | 0.2 | 0.3 | 15.3 | 0.1 | -0.1 | 0.1 |
| the busiest tenth | 25.2 | 9.2 | 26.7 | 13.0 | 1.0 | 25.0 | 0.5 | 0.7 | 32.0 | 0.1 | -0.3 | 0.1 |
| n35 | 29.7 | 10.9 | 35.8 | 18.9 | 4.7 | 0.0 | 1.7 | 0.8 | 34.4 | 0.4 | -2.0 | 0.4 |
| n24 | 24.4 | 15.9 | 39.1 | 19.6 | 0.7 | 0.2 | 0.6 | 0.9 | 37.7 | 0.1 | 0.2 | 0.2 |
| n21 | 24.0 | 14.0 | 39.8 | 21.3 | 0.7 | 0.2 | 0.8 | 0.9 | 35.2 | 0.1 | 0.2 | 0.1 |
| n33 | 26.5 | 16.9 | 37.3 | 18.4 | 0.7 | 0.2 | 0.5 | 1.1 | 40.6 | 0.1 | 0.2 | 0.2 |
| n20 | 24.6 | 14.9 | 38.7 | 20.8 | 0.9 | 0.2 | 0.6 | 0.9 | 36.6 | 0.1 | 0.2 | 0.2 |
| n32 | 28.1 | 15.0 | 36.5 | 19.3 | 0.9 | 0.3 | 0.7 | 1.1 | 39.9 | 0.1 | 0.2 | 0.3 |

In all, each second: {'disk_read_kb': 722315, 'disk_written_kb': 333812, 'links_sent_bytes_total{lane="query"}': 98356669, 'links_sent_frames_total{lane="query"}': 146473, 'paths_checks_total': 48975, 'paths_dropped_total': 112278, 'paths_frames_total': 53842, 'paths_mappings_total': 4590, 'paths_probes_total': 663466, 'paths_starts_total': 43773, 'paths_visits_total': 71802, 'query_cache_hits_total': 570935, 'query_cache_misses_total': 244494}

