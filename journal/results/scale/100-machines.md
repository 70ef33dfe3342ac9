# What 100 machines did in each step

This is the output of `bench/scale/table.py` behind [the journal](../../hundred-machines.md). [Each driver's own line](100-machines.jsonl) has the count of wrong answers.

## warm-up, from 6 of 6 drivers

{'complete': 13613, 'busy busy': 1489, 'incomplete deadline': 1}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 15103 | 0.656 | 9.72 | inf | inf |
| complete | 13613 | 0.594 | 1.69 | 8.11 | 10.2 |
| from 0 rows, no loop | 5501 | 0.471 | 1.32 | 7.77 | 9.97 |
| from 0 rows, a loop | 1234 | 0.523 | 1.5 | 8.19 | 9.79 |
| from 1,000 rows, no loop | 1629 | 0.614 | 1.54 | 8.72 | 9.96 |
| from 1,000 rows, a loop | 2930 | 0.648 | 1.52 | 7.95 | 9.97 |
| from 5,000 rows, no loop | 24 | 1.01 | 2.09 | 6.55 | 6.55 |
| from 5,000 rows, a loop | 1797 | 0.83 | 1.94 | 8.38 | 10.2 |
| from 20,000 rows, a loop | 465 | 1.4 | 3.22 | 9.35 | 9.93 |
| from 100,000 rows, a loop | 33 | 3.98 | 7.23 | 9.13 | 9.13 |

The slowest 1% of the complete: median 1,498 rows; 73 of 137 met a loop; origins {'n48': 7, 'n14': 7, 'n34': 7, 'n62': 7, 'n22': 6, 'n20': 6}

The machines, in 100 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 36.0 | 5.8 | 19.3 | 5.4 | 0.3 | 33.3 | 13.6 | 0.4 | 23.4 | 1.3 | 1.9 | 0.1 |
| the busiest tenth | 47.1 | 7.4 | 23.3 | 10.7 | 0.2 | 11.3 | 16.3 | 0.7 | 30.6 | 2.2 | 2.8 | 0.1 |
| n40 | 51.1 | 7.3 | 22.3 | 11.8 | 0.1 | 7.4 | 20.4 | 0.2 | 28.5 | 2.7 | 4.3 | 0.0 |
| n5 | 45.8 | 8.7 | 25.1 | 12.5 | 0.2 | 7.8 | 15.6 | 1.3 | 30.6 | 2.6 | 2.5 | 0.1 |
| n7 | 48.6 | 7.5 | 23.6 | 11.0 | 0.2 | 9.0 | 16.5 | 0.7 | 31.7 | 2.3 | 2.9 | 0.1 |
| n26 | 45.3 | 6.6 | 22.0 | 16.0 | 0.2 | 10.0 | 17.5 | 0.3 | 27.8 | 1.9 | 2.8 | 0.1 |
| n10 | 47.9 | 7.3 | 23.5 | 10.0 | 0.2 | 11.1 | 16.2 | 1.0 | 31.4 | 2.2 | 2.6 | 0.1 |
| n8 | 45.8 | 7.3 | 24.6 | 10.6 | 0.0 | 11.8 | 15.7 | 0.8 | 30.2 | 2.2 | 2.5 | 0.1 |

In all, each second: {'disk_read_kb': 233742, 'disk_written_kb': 18539, 'links_pings_total{lane="query"}': 1069, 'links_sent_bytes_total{lane="query"}': 37608500, 'links_sent_frames_total{lane="query"}': 57610, 'paths_checks_total': 9687, 'paths_frames_total': 2593, 'paths_mappings_total': 42, 'paths_probes_total': 209396, 'paths_starts_total': 8796, 'paths_visits_total': 480, 'query_cache_hits_total': 196074, 'query_cache_misses_total': 261253, 'query_refusals_total{reason="backlog"}': 6, 'query_refusals_total{reason="keeper_full"}': 1, 'query_refusals_total{reason="late"}': 1, 'query_refusals_total{reason="origin_full"}': 6}

## new-100, from 6 of 6 drivers

{'complete': 2927, 'incomplete deadline': 1}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 2928 | 0.433 | 0.835 | 1.5 | inf |
| complete | 2927 | 0.433 | 0.835 | 1.48 | 3.5 |
| from 0 rows, no loop | 1126 | 0.339 | 0.604 | 0.905 | 2.99 |
| from 0 rows, a loop | 275 | 0.378 | 0.729 | 1.06 | 1.3 |
| from 1,000 rows, no loop | 373 | 0.441 | 0.839 | 1.31 | 1.33 |
| from 1,000 rows, a loop | 672 | 0.472 | 0.823 | 1.35 | 2.46 |
| from 5,000 rows, no loop | 10 | 0.514 | 0.888 | 0.924 | 0.924 |
| from 5,000 rows, a loop | 362 | 0.626 | 0.995 | 1.64 | 1.86 |
| from 20,000 rows, a loop | 99 | 0.909 | 1.4 | 1.76 | 1.76 |
| from 100,000 rows, a loop | 10 | 2.19 | 3.14 | 3.5 | 3.5 |

The slowest 1% of the complete: median 57,044 rows; 26 of 30 met a loop; origins {'n29': 6, 'n57': 2, 'n9': 2, 'n19': 2, 'n33': 2, 'n7': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 20.5 | 3.9 | 16.1 | 2.1 | 0.3 | 57.2 | 4.0 | 0.4 | 16.3 | 1.0 | 1.4 | 0.7 |
| the busiest tenth | 33.7 | 6.3 | 20.2 | 8.4 | 0.2 | 31.2 | 6.0 | 0.5 | 27.4 | 1.6 | 2.0 | 1.5 |
| n29 | 24.0 | 6.2 | 15.4 | 40.7 | 0.4 | 13.2 | 4.3 | 1.5 | 18.4 | 1.9 | 1.8 | 0.0 |
| n5 | 32.6 | 8.3 | 22.5 | 7.4 | 0.2 | 28.9 | 5.8 | 0.3 | 31.0 | 1.1 | 2.0 | 0.1 |
| n7 | 35.0 | 6.7 | 20.5 | 7.1 | 0.2 | 30.5 | 5.5 | 1.8 | 29.9 | 1.6 | 2.1 | 0.0 |
| n8 | 36.8 | 6.6 | 21.3 | 3.9 | 0.1 | 31.3 | 6.7 | 0.2 | 31.9 | 1.7 | 1.8 | 0.1 |
| n9 | 35.2 | 6.0 | 21.5 | 3.3 | 0.3 | 33.8 | 5.2 | 0.2 | 31.4 | 1.7 | 1.7 | 0.0 |
| n6 | 36.1 | 7.1 | 20.5 | 2.2 | 0.1 | 33.9 | 4.4 | 0.1 | 32.3 | 1.3 | 1.9 | 2.2 |

In all, each second: {'disk_read_kb': 114850, 'disk_written_kb': 28614, 'links_pings_total{lane="query"}': 109, 'links_sent_bytes_total{lane="query"}': 35416820, 'links_sent_frames_total{lane="query"}': 47988, 'paths_checks_total': 9796, 'paths_frames_total': 2590, 'paths_mappings_total': 11, 'paths_probes_total': 252386, 'paths_starts_total': 9126, 'paths_visits_total': 112, 'query_cache_hits_total': 297864, 'query_cache_misses_total': 167637}

## new-200, from 6 of 6 drivers

{'complete': 5899, 'busy busy': 20, 'incomplete deadline': 1}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5920 | 0.746 | 1.79 | 4.35 | inf |
| complete | 5899 | 0.744 | 1.76 | 3.91 | 8.01 |
| from 0 rows, no loop | 2354 | 0.579 | 1.41 | 3.19 | 5.41 |
| from 0 rows, a loop | 537 | 0.634 | 1.57 | 2.88 | 4.52 |
| from 1,000 rows, no loop | 739 | 0.731 | 1.68 | 3.8 | 4.98 |
| from 1,000 rows, a loop | 1277 | 0.778 | 1.72 | 4 | 5.33 |
| from 5,000 rows, no loop | 21 | 0.947 | 1.67 | 2.22 | 2.22 |
| from 5,000 rows, a loop | 754 | 1.05 | 2.3 | 4.57 | 5.82 |
| from 20,000 rows, a loop | 208 | 1.31 | 2.83 | 4.86 | 5.45 |
| from 100,000 rows, a loop | 9 | 2.82 | 8.01 | 8.01 | 8.01 |

The slowest 1% of the complete: median 5,061 rows; 47 of 59 met a loop; origins {'n5': 11, 'n29': 9, 'n81': 5, 'n33': 4, 'n69': 3, 'n49': 3}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 23.1 | 5.9 | 28.8 | 5.3 | 0.3 | 36.5 | 4.5 | 0.6 | 19.9 | 1.4 | 1.9 | 0.1 |
| the busiest tenth | 30.6 | 7.8 | 33.5 | 16.3 | 0.2 | 11.5 | 5.8 | 0.7 | 25.9 | 2.2 | 2.7 | 0.1 |
| n5 | 36.3 | 7.7 | 36.3 | 16.5 | 0.0 | 3.2 | 6.7 | 0.5 | 31.6 | 1.8 | 2.6 | 0.2 |
| n29 | 15.4 | 4.6 | 19.2 | 55.9 | 0.1 | 4.8 | 4.6 | 0.1 | 11.0 | 1.5 | 1.9 | 0.1 |
| n40 | 34.0 | 8.2 | 31.6 | 16.3 | 0.2 | 9.7 | 6.9 | 5.0 | 20.3 | 3.7 | 5.2 | 0.1 |
| n6 | 31.4 | 8.0 | 36.9 | 13.8 | 0.0 | 9.9 | 6.9 | 0.2 | 26.0 | 2.4 | 2.7 | 0.1 |
| n7 | 32.3 | 8.1 | 35.1 | 13.4 | 0.1 | 11.1 | 5.8 | 0.2 | 27.4 | 2.6 | 3.1 | 0.1 |
| n98 | 31.4 | 10.3 | 33.5 | 12.4 | 0.7 | 11.7 | 7.2 | 0.6 | 28.9 | 1.7 | 2.4 | 0.0 |

In all, each second: {'disk_read_kb': 142377, 'disk_written_kb': 11566, 'links_pings_total{lane="query"}': 800, 'links_sent_bytes_total{lane="query"}': 65846240, 'links_sent_frames_total{lane="query"}': 106277, 'paths_checks_total': 19317, 'paths_frames_total': 2578, 'paths_mappings_total': 30, 'paths_probes_total': 97855, 'paths_starts_total': 16696, 'paths_visits_total': 289, 'query_cache_hits_total': 597252, 'query_cache_misses_total': 274238, 'query_refusals_total{reason="origin_full"}': 1}

## usual-200, from 6 of 6 drivers

{'complete': 5995, 'incomplete deadline': 1}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5996 | 0.646 | 1.2 | 2.25 | inf |
| complete | 5995 | 0.646 | 1.2 | 2.24 | 9.01 |
| from 0 rows, no loop | 2356 | 0.503 | 0.915 | 1.66 | 2.91 |
| from 0 rows, a loop | 564 | 0.563 | 0.992 | 1.7 | 3.96 |
| from 1,000 rows, no loop | 725 | 0.642 | 1.1 | 1.94 | 2.93 |
| from 1,000 rows, a loop | 1294 | 0.708 | 1.17 | 2.14 | 3.87 |
| from 5,000 rows, no loop | 9 | 0.767 | 1.53 | 1.53 | 1.53 |
| from 5,000 rows, a loop | 798 | 0.916 | 1.57 | 2.5 | 4.44 |
| from 20,000 rows, a loop | 230 | 1.2 | 1.93 | 3.78 | 5.25 |
| from 100,000 rows, a loop | 19 | 2.63 | 5.08 | 9.01 | 9.01 |

The slowest 1% of the complete: median 8,834 rows; 51 of 60 met a loop; origins {'n29': 20, 'n20': 11, 'n5': 4, 'n40': 3, 'n7': 2, 'n0': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 20.9 | 5.4 | 26.9 | 4.1 | 0.3 | 42.5 | 2.8 | 0.5 | 19.2 | 1.3 | 1.7 | 0.1 |
| the busiest tenth | 30.6 | 7.4 | 33.2 | 13.5 | 0.2 | 15.2 | 4.0 | 0.4 | 27.2 | 2.5 | 2.3 | 0.1 |
| n29 | 20.6 | 5.8 | 24.8 | 40.9 | 0.2 | 7.7 | 4.3 | 0.1 | 16.0 | 2.4 | 2.1 | 0.1 |
| n5 | 29.7 | 8.7 | 38.8 | 14.2 | 0.1 | 8.6 | 4.2 | 0.3 | 26.7 | 3.1 | 2.5 | 0.0 |
| n15 | 30.1 | 7.6 | 36.8 | 13.2 | 0.3 | 11.9 | 4.6 | 0.2 | 25.8 | 2.8 | 2.8 | 0.0 |
| n20 | 39.0 | 8.2 | 27.1 | 11.5 | 0.2 | 14.0 | 3.6 | 2.3 | 31.4 | 3.8 | 1.7 | 0.1 |
| n9 | 29.7 | 6.8 | 37.6 | 11.0 | 0.1 | 14.8 | 3.6 | 0.2 | 27.0 | 2.5 | 2.2 | 0.0 |
| n6 | 31.4 | 7.8 | 33.8 | 9.7 | 0.0 | 17.2 | 4.2 | 0.2 | 29.2 | 2.1 | 2.7 | 0.1 |

In all, each second: {'disk_read_kb': 135887, 'disk_written_kb': 18237, 'links_pings_total{lane="query"}': 388, 'links_sent_bytes_total{lane="query"}': 70743056, 'links_sent_frames_total{lane="query"}': 99890, 'paths_checks_total': 22428, 'paths_frames_total': 2703, 'paths_mappings_total': 27, 'paths_probes_total': 128183, 'paths_starts_total': 19964, 'paths_visits_total': 300, 'query_cache_hits_total': 747233, 'query_cache_misses_total': 224183}

## kept-200, from 6 of 6 drivers

{'complete': 6010}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6010 | 0.415 | 1.01 | 2.29 | 6.29 |
| complete | 6010 | 0.415 | 1.01 | 2.29 | 6.29 |
| from 0 rows, no loop | 2482 | 0.34 | 0.764 | 2.01 | 3 |
| from 0 rows, a loop | 517 | 0.356 | 0.725 | 1.41 | 2.42 |
| from 1,000 rows, no loop | 647 | 0.469 | 0.954 | 2.03 | 3.64 |
| from 1,000 rows, a loop | 1284 | 0.482 | 0.963 | 2.07 | 2.82 |
| from 5,000 rows, no loop | 14 | 0.844 | 1.14 | 1.53 | 1.53 |
| from 5,000 rows, a loop | 826 | 0.65 | 1.2 | 2.63 | 4.94 |
| from 20,000 rows, a loop | 233 | 1 | 1.8 | 4.07 | 5.9 |
| from 100,000 rows, a loop | 7 | 3.58 | 6.29 | 6.29 | 6.29 |

The slowest 1% of the complete: median 5,166 rows; 38 of 61 met a loop; origins {'n5': 21, 'n40': 13, 'n28': 3, 'n16': 2, 'n18': 2, 'n15': 1}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 21.4 | 4.5 | 21.0 | 3.0 | 0.3 | 49.8 | 2.6 | 0.3 | 19.0 | 1.3 | 1.6 | 0.1 |
| the busiest tenth | 33.3 | 6.8 | 25.8 | 12.9 | 0.2 | 21.0 | 3.9 | 0.3 | 29.1 | 2.5 | 2.3 | 0.0 |
| n5 | 36.1 | 8.8 | 32.9 | 10.2 | 0.2 | 11.8 | 3.7 | 0.3 | 33.2 | 3.3 | 2.2 | 0.0 |
| n15 | 38.5 | 7.6 | 26.3 | 13.8 | 0.3 | 13.4 | 5.1 | 0.5 | 31.8 | 3.1 | 2.8 | 0.1 |
| n28 | 19.7 | 5.2 | 19.5 | 41.3 | 0.5 | 13.8 | 3.0 | 0.1 | 16.1 | 1.8 | 2.5 | 0.0 |
| n40 | 34.9 | 6.7 | 27.9 | 10.5 | 0.1 | 19.9 | 7.2 | 0.3 | 23.5 | 3.5 | 4.5 | 0.0 |
| n29 | 27.9 | 6.1 | 19.9 | 24.3 | 0.2 | 21.6 | 3.8 | 0.2 | 24.9 | 2.0 | 1.7 | 0.1 |
| n16 | 36.0 | 6.8 | 25.6 | 9.0 | 0.2 | 22.5 | 3.2 | 0.3 | 31.4 | 3.2 | 2.0 | 0.0 |

In all, each second: {'disk_read_kb': 99866, 'disk_written_kb': 21102, 'links_pings_total{lane="query"}': 255, 'links_sent_bytes_total{lane="query"}': 43563473, 'links_sent_frames_total{lane="query"}': 70377, 'paths_checks_total': 11423, 'paths_frames_total': 2377, 'paths_probes_total': 213209, 'paths_starts_total': 10605, 'paths_visits_total': 14, 'query_cache_hits_total': 378171, 'query_cache_misses_total': 121541}

## new-500, from 6 of 6 drivers

{'complete': 8170, 'busy busy': 6967, 'incomplete deadline': 1}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 15138 | 3.81 | inf | inf | inf |
| complete | 8170 | 1.91 | 3.56 | 5.43 | 9.47 |
| from 0 rows, no loop | 3225 | 1.69 | 3.18 | 4.57 | 6.44 |
| from 0 rows, a loop | 715 | 1.82 | 3.31 | 4.45 | 5.72 |
| from 1,000 rows, no loop | 1048 | 1.9 | 3.55 | 5.81 | 6.58 |
| from 1,000 rows, a loop | 1772 | 1.95 | 3.61 | 5.26 | 7.83 |
| from 5,000 rows, no loop | 21 | 2.25 | 4.4 | 5.96 | 5.96 |
| from 5,000 rows, a loop | 1055 | 2.27 | 4.05 | 6.22 | 8.21 |
| from 20,000 rows, a loop | 323 | 2.85 | 4.81 | 6.68 | 7.65 |
| from 100,000 rows, a loop | 11 | 6.27 | 9.15 | 9.47 | 9.47 |

The slowest 1% of the complete: median 9,462 rows; 62 of 82 met a loop; origins {'n15': 8, 'n40': 8, 'n26': 6, 'n20': 6, 'n12': 5, 'n17': 5}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 24.6 | 7.2 | 37.0 | 10.7 | 0.3 | 20.1 | 4.1 | 0.3 | 22.7 | 1.7 | 2.2 | 0.1 |
| the busiest tenth | 29.2 | 8.3 | 40.2 | 18.6 | 0.1 | 3.5 | 4.7 | 0.3 | 26.1 | 2.5 | 2.7 | 0.1 |
| n40 | 32.9 | 7.9 | 37.6 | 21.1 | 0.1 | 0.4 | 7.5 | 0.2 | 23.0 | 3.6 | 4.9 | 0.0 |
| n15 | 29.9 | 8.6 | 40.1 | 20.6 | 0.1 | 0.7 | 3.9 | 0.6 | 26.7 | 3.0 | 2.9 | 0.1 |
| n7 | 29.4 | 7.8 | 41.1 | 20.5 | 0.1 | 1.1 | 3.6 | 0.5 | 26.8 | 2.6 | 2.6 | 0.1 |
| n9 | 28.2 | 8.0 | 41.9 | 19.8 | 0.0 | 2.1 | 3.8 | 0.3 | 26.2 | 2.7 | 2.0 | 0.0 |
| n5 | 29.2 | 8.5 | 40.9 | 16.7 | 0.1 | 4.6 | 4.0 | 0.4 | 28.0 | 1.9 | 2.4 | 0.1 |
| n13 | 26.1 | 8.2 | 42.6 | 18.3 | 0.1 | 4.8 | 4.3 | 0.2 | 23.5 | 2.7 | 2.6 | 0.1 |

In all, each second: {'disk_read_kb': 134851, 'disk_written_kb': 25183, 'links_pings_total{lane="query"}': 2201, 'links_sent_bytes_total{lane="query"}': 91154767, 'links_sent_frames_total{lane="query"}': 159083, 'paths_checks_total': 26490, 'paths_frames_total': 4155, 'paths_mappings_total': 247, 'paths_probes_total': 69971, 'paths_starts_total': 23949, 'paths_visits_total': 2337, 'query_cache_hits_total': 916959, 'query_cache_misses_total': 267111, 'query_refusals_total{reason="backlog"}': 128, 'query_refusals_total{reason="keeper_full"}': 30, 'query_refusals_total{reason="origin_full"}': 20, 'query_refusals_total{reason="unstarted"}': 14}

## pause-100, from 6 of 6 drivers

{'complete': 3931, 'failed io.netty.handler.ssl.sslhandshaketimeoutexception: handshake timed out after 10000ms': 9, 'failed no verdict by the deadline': 8, 'busy busy': 1}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 3949 | 0.382 | 0.628 | 2.38 | inf |
| complete | 3931 | 0.382 | 0.621 | 1.25 | 10.7 |
| from 0 rows, no loop | 1613 | 0.316 | 0.424 | 0.849 | 10.7 |
| from 0 rows, a loop | 346 | 0.341 | 0.45 | 0.983 | 9.84 |
| from 1,000 rows, no loop | 459 | 0.399 | 0.525 | 1.03 | 5.78 |
| from 1,000 rows, a loop | 824 | 0.426 | 0.552 | 1.02 | 8.48 |
| from 5,000 rows, no loop | 8 | 0.454 | 0.602 | 0.602 | 0.602 |
| from 5,000 rows, a loop | 529 | 0.548 | 0.731 | 1.2 | 5.38 |
| from 20,000 rows, a loop | 146 | 0.762 | 1.14 | 2.01 | 2.55 |
| from 100,000 rows, a loop | 6 | 1.9 | 3.3 | 3.3 | 3.3 |

The slowest 1% of the complete: median 5,364 rows; 28 of 40 met a loop; origins {'n0': 21, 'n40': 3, 'n72': 2, 'n5': 1, 'n34': 1, 'n45': 1}

The machines, in 40 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 15.9 | 3.1 | 15.2 | 1.6 | 0.2 | 63.9 | 1.8 | 0.1 | 14.7 | 0.6 | 1.2 | 0.0 |
| the busiest tenth | 31.7 | 5.8 | 21.0 | 3.6 | 0.3 | 37.7 | 2.8 | 0.2 | 30.7 | 1.2 | 1.7 | 0.1 |
| n40 | 32.5 | 5.7 | 23.7 | 7.2 | 0.2 | 30.8 | 6.1 | 0.2 | 24.5 | 2.0 | 3.6 | 0.0 |
| n5 | 29.8 | 7.3 | 27.2 | 3.8 | 0.2 | 31.8 | 2.7 | 0.2 | 30.3 | 1.3 | 1.5 | 0.1 |
| n8 | 30.5 | 6.1 | 20.6 | 10.1 | 0.1 | 32.5 | 2.9 | 0.2 | 30.0 | 1.1 | 1.5 | 0.1 |
| n15 | 34.0 | 5.7 | 21.4 | 2.6 | 0.3 | 36.1 | 3.8 | 0.1 | 31.3 | 1.5 | 1.7 | 0.1 |
| n13 | 29.9 | 5.6 | 18.4 | 6.9 | 0.8 | 38.5 | 2.6 | 0.1 | 29.4 | 1.1 | 1.5 | 0.0 |
| n7 | 32.1 | 5.8 | 20.6 | 1.4 | 0.3 | 39.7 | 2.3 | 0.2 | 32.2 | 1.0 | 1.6 | 0.1 |

In all, each second: {'disk_read_kb': 64240, 'disk_written_kb': 11037, 'links_losses_total{lane="query"}': 5, 'links_pings_total{lane="query"}': 29, 'links_sent_bytes_total{lane="query"}': 32885693, 'links_sent_frames_total{lane="query"}': 46787, 'paths_checks_total': 9144, 'paths_frames_total': 2751, 'paths_mappings_total': 2, 'paths_probes_total': 297698, 'paths_starts_total': 8604, 'paths_visits_total': 165, 'query_cache_hits_total': 351531, 'query_cache_misses_total': 56355}

## beside-night, from 6 of 6 drivers

{'complete': 11971, 'busy busy': 44, 'incomplete deadline': 3}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 12018 | 0.457 | 1.89 | 5.34 | inf |
| complete | 11971 | 0.455 | 1.79 | 4.69 | 9.91 |
| from 0 rows, no loop | 4838 | 0.356 | 1.5 | 4.57 | 9.25 |
| from 0 rows, a loop | 1093 | 0.38 | 1.08 | 4.35 | 9.56 |
| from 1,000 rows, no loop | 1386 | 0.456 | 1.68 | 4.35 | 9.91 |
| from 1,000 rows, a loop | 2586 | 0.501 | 1.76 | 4.57 | 8.86 |
| from 5,000 rows, no loop | 21 | 0.717 | 1.09 | 4.9 | 4.9 |
| from 5,000 rows, a loop | 1602 | 0.656 | 2.25 | 4.75 | 9.52 |
| from 20,000 rows, a loop | 422 | 0.889 | 2.88 | 5.34 | 9.91 |
| from 100,000 rows, a loop | 23 | 1.95 | 6.41 | 8.6 | 8.6 |

The slowest 1% of the complete: median 1,628 rows; 67 of 120 met a loop; origins {'n10': 10, 'n8': 7, 'n5': 7, 'n4': 6, 'n6': 6, 'n9': 6}

The machines, in 240 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 24.4 | 5.3 | 13.1 | 3.3 | 0.2 | 53.7 | 2.2 | 0.9 | 22.3 | 0.7 | 1.1 | 0.0 |
| the busiest tenth | 37.2 | 9.1 | 17.6 | 6.2 | 0.5 | 29.4 | 3.1 | 1.0 | 36.7 | 1.0 | 1.6 | 0.0 |
| n40 | 47.4 | 9.6 | 23.4 | 12.6 | 0.1 | 7.0 | 7.4 | 1.8 | 36.6 | 1.9 | 3.8 | 0.0 |
| n98 | 46.7 | 12.0 | 16.1 | 6.9 | 0.2 | 18.1 | 3.5 | 1.8 | 46.9 | 0.9 | 1.5 | 0.0 |
| n5 | 33.7 | 11.1 | 21.0 | 5.7 | 1.7 | 26.7 | 2.3 | 0.6 | 37.7 | 0.9 | 1.4 | 0.0 |
| n6 | 34.7 | 8.8 | 16.8 | 5.2 | 0.6 | 33.8 | 2.4 | 0.6 | 35.9 | 0.9 | 1.4 | 0.1 |
| n4 | 34.8 | 9.3 | 16.9 | 4.5 | 0.4 | 34.0 | 2.2 | 0.7 | 37.4 | 0.8 | 1.3 | 0.0 |
| n10 | 34.1 | 7.7 | 17.9 | 5.7 | 0.3 | 34.3 | 2.4 | 0.8 | 34.2 | 0.9 | 1.4 | 0.0 |

In all, each second: {'disk_read_kb': 151215, 'disk_written_kb': 170881, 'links_pings_total{lane="query"}': 180, 'links_sent_bytes_total{lane="query"}': 86673174, 'links_sent_frames_total{lane="query"}': 26203, 'paths_checks_total': 23025, 'paths_dropped_total': 3098, 'paths_frames_total': 991, 'paths_mappings_total': 5, 'paths_probes_total': 87803, 'paths_starts_total': 22349, 'paths_visits_total': 116, 'query_cache_hits_total': 822701, 'query_cache_misses_total': 560508}

## night, from 6 of 6 drivers

{'complete': 100}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 100 | 109 | 142 | 183 | 206 |
| complete | 100 | 109 | 142 | 183 | 206 |
| from 100,000 rows, a loop | 100 | 109 | 142 | 183 | 206 |

The slowest 1% of the complete: median 1,402,386 rows; 1 of 1 met a loop; origins {'n40': 1}

The machines, in 142 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 34.2 | 7.5 | 15.1 | 4.4 | 0.1 | 38.7 | 3.3 | 1.5 | 31.5 | 0.8 | 1.2 | 0.0 |
| the busiest tenth | 49.6 | 12.6 | 18.7 | 9.4 | 0.2 | 9.5 | 4.1 | 1.4 | 51.9 | 0.8 | 1.7 | 0.0 |
| n40 | 49.8 | 11.4 | 24.0 | 14.8 | 0.1 | 0.0 | 8.4 | 1.2 | 44.1 | 1.5 | 4.2 | 0.0 |
| n98 | 57.1 | 16.3 | 16.8 | 9.6 | 0.1 | 0.1 | 3.6 | 1.5 | 65.0 | 0.5 | 1.6 | 0.0 |
| n99 | 58.7 | 13.4 | 16.0 | 8.8 | 0.2 | 2.9 | 3.7 | 1.3 | 60.8 | 0.7 | 1.1 | 0.0 |
| n97 | 53.7 | 14.5 | 16.3 | 8.2 | 0.2 | 7.2 | 4.0 | 2.0 | 58.8 | 0.5 | 1.3 | 0.1 |
| n5 | 45.2 | 11.8 | 22.4 | 9.0 | 0.1 | 11.3 | 3.4 | 0.9 | 47.4 | 1.0 | 1.5 | 0.0 |
| n10 | 45.9 | 10.2 | 21.1 | 9.8 | 0.2 | 12.8 | 3.6 | 1.2 | 45.5 | 1.1 | 1.6 | 0.0 |

In all, each second: {'disk_read_kb': 197569, 'disk_written_kb': 269149, 'links_pings_total{lane="query"}': 302, 'links_sent_bytes_total{lane="query"}': 137623572, 'links_sent_frames_total{lane="query"}': 27585, 'paths_checks_total': 36521, 'paths_dropped_total': 94, 'paths_frames_total': 343, 'paths_mappings_total': 8, 'paths_probes_total': 2182, 'paths_starts_total': 35505, 'paths_visits_total': 115, 'query_cache_hits_total': 1286269, 'query_cache_misses_total': 957774}

## sync, from 6 of 6 drivers

The machines, in 98 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 27.5 | 3.1 | 5.2 | 1.8 | 0.3 | 62.0 | 0.4 | 0.2 | 18.2 | 0.1 | 2.9 | 0.3 |
| the busiest tenth | 76.2 | 9.8 | 7.0 | 3.7 | 0.8 | 2.6 | 1.2 | 0.9 | 12.4 | 0.2 | 43.6 | 0.1 |
| n8 | 79.3 | 8.9 | 6.8 | 3.9 | 0.8 | 0.3 | 1.0 | 1.0 | 10.4 | 0.2 | 58.6 | 0.1 |
| n10 | 80.0 | 8.5 | 7.0 | 3.5 | 0.7 | 0.3 | 1.3 | 1.2 | 11.2 | 0.2 | 59.0 | 0.1 |
| n4 | 75.8 | 10.9 | 8.2 | 4.1 | 0.7 | 0.3 | 0.9 | 1.0 | 11.1 | 0.2 | 73.0 | 0.1 |
| n6 | 75.9 | 13.5 | 6.1 | 3.5 | 0.8 | 0.3 | 0.7 | 0.8 | 10.7 | 0.2 | 76.5 | 0.0 |
| n9 | 78.1 | 8.4 | 7.7 | 4.4 | 1.0 | 0.3 | 1.0 | 1.1 | 11.2 | 0.2 | 56.2 | 0.4 |
| n7 | 77.2 | 10.7 | 7.2 | 3.8 | 0.8 | 0.3 | 1.2 | 0.9 | 10.0 | 0.2 | 58.7 | 0.1 |

In all, each second: {'disk_read_kb': 170072, 'disk_written_kb': 12133, 'links_sent_bytes_total{lane="query"}': 7256415, 'links_sent_frames_total{lane="query"}': 2682, 'paths_dropped_total': 41520, 'paths_frames_total': 2682, 'paths_mappings_total': 1, 'paths_probes_total': 681334, 'paths_visits_total': 85}

## next-night, from 6 of 6 drivers

{'complete': 100}

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 100 | 42.9 | 52.5 | 72.7 | 100 |
| complete | 100 | 42.9 | 52.5 | 72.7 | 100 |
| from 100,000 rows, a loop | 100 | 42.9 | 52.5 | 72.7 | 100 |

The slowest 1% of the complete: median 1,342,879 rows; 1 of 1 met a loop; origins {'n98': 1}

The machines, in the 52 s after the sync had ended:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 41.9 | 7.8 | 8.1 | 2.3 | 1.7 | 38.2 | 1.8 | 1.3 | 39.2 | 0.8 | 0.1 | 0.9 |
| the busiest tenth | 60.0 | 14.5 | 10.6 | 4.1 | 4.3 | 6.6 | 2.8 | 1.6 | 64.7 | 0.5 | 0.2 | 1.2 |
| n40 | 61.0 | 13.9 | 14.1 | 5.6 | 3.8 | 1.7 | 5.5 | 2.2 | 64.6 | 0.3 | 0.3 | 0.2 |
| n98 | 55.5 | 13.8 | 16.0 | 6.2 | 6.8 | 1.7 | 5.1 | 0.6 | 60.3 | 0.1 | 0.3 | 1.7 |
| n99 | 49.6 | 22.9 | 9.4 | 6.8 | 7.1 | 4.1 | 1.6 | 0.5 | 68.2 | 0.2 | 0.2 | 1.1 |
| n5 | 57.7 | 17.3 | 9.0 | 3.1 | 7.9 | 5.0 | 2.5 | 2.7 | 60.5 | 1.0 | 0.1 | 1.5 |
| n79 | 62.6 | 13.9 | 9.2 | 3.4 | 4.7 | 6.2 | 3.3 | 0.5 | 63.9 | 0.6 | 0.2 | 1.9 |
| n69 | 64.5 | 11.2 | 10.5 | 3.8 | 2.1 | 8.0 | 1.4 | 0.6 | 69.8 | 0.3 | 0.2 | 0.1 |

In all, each second: {'disk_read_kb': 427458, 'disk_written_kb': 40004, 'links_pings_total{lane="query"}': 133, 'links_sent_bytes_total{lane="query"}': 52119089, 'links_sent_frames_total{lane="query"}': 4617, 'paths_checks_total': 1018, 'paths_dropped_total': 982, 'paths_frames_total': 192, 'paths_probes_total': 4419, 'paths_starts_total': 945, 'paths_visits_total': 1, 'query_cache_hits_total': 71069, 'query_cache_misses_total': 47222}
