# Two builds in turn on 100 machines: every step

This is the output of `bench/scale/table.py` behind [the journal](../../hundred-machines-in-turn.md).

## Turn 1, 9d254e64: warm-up, from 6 of 6 drivers

{'busy busy': 15349, 'complete': 6188, 'incomplete deadline': 14} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 21551 | inf | inf | inf | inf |
| complete | 6188 | 1.44 | 4.83 | 9.33 | 10.2 |
| from 0 rows, no loop | 2466 | 1.11 | 2.98 | 8.85 | 10 |
| from 0 rows, a loop | 592 | 1.06 | 2.96 | 8.68 | 9.76 |
| from 1,000 rows, no loop | 667 | 1.45 | 4.03 | 8.81 | 9.75 |
| from 1,000 rows, a loop | 1389 | 1.59 | 4.2 | 9.22 | 10 |
| from 5,000 rows, no loop | 11 | 2.17 | 3.5 | 4.39 | 4.39 |
| from 5,000 rows, a loop | 807 | 2.61 | 7.08 | 9.47 | 10.2 |
| from 20,000 rows, a loop | 255 | 4.5 | 8.82 | 10 | 10.1 |
| from 100,000 rows, a loop | 1 | 9.65 | 9.65 | 9.65 | 9.65 |

Misses that were not refused: median 696 rows; most 9,410

The slowest 1% of the complete: median 2,534 rows; 40 of 62 met a loop; origins {'n3': 3, 'n0': 3, 'n85': 3, 'n10': 2, 'n73': 2, 'n9': 2}

The machines, in 180 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 37.6 | 5.0 | 13.8 | 2.8 | 0.1 | 40.8 | 8.9 | 0.5 | 25.2 | 1.1 | 2.3 | 3.7 |
| the busiest tenth | 64.0 | 9.6 | 17.1 | 9.3 | 0.0 | 0.0 | 10.5 | 1.2 | 37.7 | 1.4 | 2.9 | 18.9 |
| n97 | 64.9 | 9.8 | 16.2 | 9.0 | 0.0 | 0.0 | 10.9 | 1.1 | 41.3 | 1.3 | 2.2 | 17.0 |
| n93 | 63.7 | 10.0 | 16.5 | 9.8 | 0.0 | 0.0 | 11.0 | 1.2 | 39.4 | 1.0 | 2.4 | 17.8 |
| n6 | 63.0 | 10.4 | 17.3 | 9.3 | 0.1 | 0.0 | 9.1 | 1.2 | 41.1 | 1.2 | 2.6 | 17.2 |
| n99 | 65.3 | 11.3 | 15.1 | 8.2 | 0.0 | 0.0 | 8.9 | 1.1 | 43.4 | 0.9 | 1.8 | 19.8 |
| n7 | 63.0 | 8.7 | 18.6 | 9.7 | 0.0 | 0.0 | 10.2 | 1.1 | 37.5 | 1.4 | 2.8 | 17.6 |
| n10 | 63.7 | 7.9 | 18.7 | 9.7 | 0.0 | 0.0 | 11.3 | 1.2 | 37.5 | 2.1 | 3.7 | 14.5 |
| n3, origin of the slowest | 24.6 | 5.2 | 8.7 | 2.3 | 0.3 | 59.0 | 2.4 | 0.4 | 16.9 | 0.4 | 0.7 | 7.9 |
| n2, origin of the slowest | 15.4 | 2.9 | 7.4 | 0.2 | 0.1 | 74.1 | 2.4 | 1.3 | 12.2 | 0.5 | 0.8 | 0.0 |
| n31, origin of the slowest | 58.2 | 8.5 | 20.5 | 12.7 | 0.1 | 0.0 | 10.7 | 1.6 | 23.0 | 2.2 | 5.7 | 21.7 |

In all, each second: {'confirm_changed_total': 32, 'confirm_misses_total': 1649, 'confirm_same_total': 40142, 'disk_read_kb': 197277, 'disk_written_kb': 170160, 'links_pings_total{lane="query"}': 1926, 'links_sent_bytes_total{lane="query"}': 18677356, 'links_sent_frames_total{lane="query"}': 29451, 'paths_checks_total': 3028, 'paths_dropped_total': 44559, 'paths_frames_total': 5303, 'paths_mappings_total': 263, 'paths_probes_total': 587904, 'paths_starts_total': 2451, 'paths_visits_total': 2972, 'query_cache_hits_total': 52766, 'query_cache_misses_total': 91471, 'query_refusals_total{reason="backlog"}': 58, 'query_refusals_total{reason="keeper_full"}': 9, 'query_refusals_total{reason="late"}': 6, 'query_refusals_total{reason="misjudged"}': 1, 'query_refusals_total{reason="origin_full"}': 10} 

## Turn 1, 9d254e64: new-100, from 6 of 6 drivers

{'busy busy': 1628, 'complete': 1310} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 2938 | inf | inf | inf | inf |
| complete | 1310 | 1.07 | 2.74 | 5.88 | 9.99 |
| from 0 rows, no loop | 482 | 0.827 | 1.93 | 2.99 | 5.88 |
| from 0 rows, a loop | 99 | 0.767 | 1.68 | 4.58 | 4.58 |
| from 1,000 rows, no loop | 150 | 0.991 | 2.37 | 3.31 | 4.06 |
| from 1,000 rows, a loop | 302 | 0.944 | 2.27 | 4.16 | 5.95 |
| from 5,000 rows, no loop | 4 | 1.3 | 1.87 | 1.87 | 1.87 |
| from 5,000 rows, a loop | 206 | 1.98 | 4.15 | 5.33 | 6.59 |
| from 20,000 rows, a loop | 66 | 2.55 | 6.5 | 9.99 | 9.99 |
| from 100,000 rows, a loop | 1 | 5.3 | 5.3 | 5.3 | 5.3 |

The slowest 1% of the complete: median 29,150 rows; 13 of 14 met a loop; origins {'n16': 3, 'n5': 2, 'n7': 1, 'n19': 1, 'n27': 1, 'n8': 1}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 29.7 | 4.6 | 13.9 | 2.0 | 0.2 | 49.6 | 4.1 | 0.4 | 24.4 | 1.0 | 1.9 | 2.0 |
| the busiest tenth | 55.3 | 11.2 | 19.6 | 9.0 | 0.2 | 4.7 | 5.8 | 1.3 | 34.7 | 1.4 | 3.0 | 19.6 |
| n5 | 57.0 | 10.5 | 21.8 | 10.6 | 0.1 | 0.0 | 5.8 | 1.8 | 35.3 | 1.6 | 3.3 | 19.0 |
| n10 | 60.6 | 11.5 | 18.3 | 9.6 | 0.1 | 0.0 | 5.2 | 1.1 | 44.8 | 1.2 | 2.4 | 16.7 |
| n4 | 61.4 | 8.3 | 20.1 | 10.1 | 0.0 | 0.0 | 4.9 | 2.0 | 41.3 | 1.6 | 3.1 | 16.3 |
| n93 | 58.7 | 15.0 | 16.8 | 9.4 | 0.1 | 0.0 | 5.7 | 0.6 | 44.1 | 1.1 | 2.0 | 19.3 |
| n7 | 58.6 | 11.8 | 19.9 | 9.4 | 0.2 | 0.0 | 5.6 | 1.2 | 33.6 | 1.3 | 3.3 | 24.7 |
| n97 | 59.3 | 18.9 | 14.0 | 6.4 | 0.6 | 0.8 | 4.1 | 0.7 | 40.6 | 0.8 | 1.4 | 30.2 |
| n16, origin of the slowest | 29.3 | 5.0 | 18.7 | 1.3 | 0.1 | 45.6 | 4.7 | 0.6 | 25.1 | 1.1 | 2.1 | 0.1 |
| n7, origin of the slowest | 58.6 | 11.8 | 19.9 | 9.4 | 0.2 | 0.0 | 5.6 | 1.2 | 33.6 | 1.3 | 3.3 | 24.7 |
| n5, origin of the slowest | 57.0 | 10.5 | 21.8 | 10.6 | 0.1 | 0.0 | 5.8 | 1.8 | 35.3 | 1.6 | 3.3 | 19.0 |

In all, each second: {'disk_read_kb': 324819, 'disk_written_kb': 167532, 'links_pings_total{lane="query"}': 727, 'links_sent_bytes_total{lane="query"}': 27552483, 'links_sent_frames_total{lane="query"}': 32830, 'paths_checks_total': 5734, 'paths_dropped_total': 45895, 'paths_frames_total': 5482, 'paths_mappings_total': 182, 'paths_probes_total': 692315, 'paths_starts_total': 5078, 'paths_visits_total': 3215, 'query_cache_hits_total': 142709, 'query_cache_misses_total': 136821, 'query_refusals_total{reason="backlog"}': 51, 'query_refusals_total{reason="keeper_full"}': 3} 

## Turn 1, 9d254e64: new-200, from 6 of 6 drivers

{'complete': 4808, 'busy busy': 1219, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6028 | 0.924 | inf | inf | inf |
| complete | 4808 | 0.752 | 1.75 | 4.73 | 9.44 |
| from 0 rows, no loop | 1931 | 0.577 | 1.37 | 2.89 | 8.95 |
| from 0 rows, a loop | 395 | 0.645 | 1.57 | 3.27 | 8.04 |
| from 1,000 rows, no loop | 597 | 0.773 | 1.62 | 3.62 | 8.41 |
| from 1,000 rows, a loop | 992 | 0.772 | 1.71 | 3.98 | 8.21 |
| from 5,000 rows, no loop | 13 | 1.22 | 1.7 | 9.13 | 9.13 |
| from 5,000 rows, a loop | 647 | 1.09 | 2.52 | 5.59 | 9.44 |
| from 20,000 rows, a loop | 223 | 1.43 | 3.89 | 6.3 | 6.32 |
| from 100,000 rows, a loop | 10 | 3.98 | 7.51 | 9.21 | 9.21 |

Misses that were not refused: median 1,074,732 rows; most 1,074,732

The slowest 1% of the complete: median 17,533 rows; 39 of 49 met a loop; origins {'n5': 14, 'n48': 3, 'n14': 3, 'n41': 3, 'n4': 3, 'n13': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 33.0 | 6.0 | 23.2 | 3.2 | 0.1 | 34.5 | 5.5 | 0.4 | 27.2 | 1.5 | 2.4 | 1.1 |
| the busiest tenth | 43.5 | 9.1 | 28.3 | 9.9 | 0.1 | 9.1 | 6.5 | 0.8 | 27.3 | 2.7 | 3.4 | 10.6 |
| n52 | 60.1 | 11.7 | 18.4 | 9.6 | 0.2 | 0.0 | 4.3 | 0.2 | 17.3 | 1.0 | 2.2 | 46.3 |
| n51 | 56.9 | 8.6 | 22.2 | 12.2 | 0.0 | 0.0 | 6.7 | 0.2 | 18.2 | 1.9 | 2.5 | 35.1 |
| n4 | 59.3 | 8.6 | 21.1 | 11.0 | 0.0 | 0.0 | 4.2 | 1.4 | 43.7 | 1.8 | 2.1 | 14.0 |
| n5 | 39.1 | 16.1 | 29.0 | 12.2 | 0.1 | 3.4 | 4.4 | 1.6 | 30.2 | 3.1 | 4.3 | 10.4 |
| n7 | 36.1 | 8.0 | 33.5 | 9.6 | 0.1 | 12.8 | 7.1 | 1.5 | 28.1 | 2.9 | 3.2 | 0.1 |
| n15 | 37.9 | 8.2 | 31.1 | 9.3 | 0.1 | 13.5 | 8.2 | 0.7 | 28.5 | 3.5 | 3.4 | 0.0 |
| n5, origin of the slowest | 39.1 | 16.1 | 29.0 | 12.2 | 0.1 | 3.4 | 4.4 | 1.6 | 30.2 | 3.1 | 4.3 | 10.4 |
| n4, origin of the slowest | 59.3 | 8.6 | 21.1 | 11.0 | 0.0 | 0.0 | 4.2 | 1.4 | 43.7 | 1.8 | 2.1 | 14.0 |
| n16, origin of the slowest | 30.9 | 5.8 | 23.2 | 1.9 | 0.2 | 38.1 | 3.6 | 0.3 | 27.7 | 1.8 | 2.4 | 0.0 |

In all, each second: {'disk_read_kb': 111977, 'disk_written_kb': 45467, 'links_pings_total{lane="query"}': 909, 'links_sent_bytes_total{lane="query"}': 62057082, 'links_sent_frames_total{lane="query"}': 84548, 'paths_checks_total': 15849, 'paths_dropped_total': 32690, 'paths_frames_total': 3988, 'paths_mappings_total': 106, 'paths_probes_total': 563030, 'paths_starts_total': 15066, 'paths_visits_total': 1357, 'query_cache_hits_total': 508398, 'query_cache_misses_total': 281211, 'query_refusals_total{reason="backlog"}': 36, 'query_refusals_total{reason="keeper_full"}': 2, 'query_refusals_total{reason="origin_full"}': 2} 

## Turn 1, 9d254e64: kept-200, from 6 of 6 drivers

{'complete': 5153, 'busy busy': 811, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5965 | 0.715 | inf | inf | inf |
| complete | 5153 | 0.609 | 1.65 | 4.11 | 10.5 |
| from 0 rows, no loop | 1961 | 0.484 | 1.3 | 2.82 | 8.41 |
| from 0 rows, a loop | 462 | 0.508 | 1.37 | 2.89 | 5.92 |
| from 1,000 rows, no loop | 569 | 0.655 | 1.59 | 3.45 | 7.8 |
| from 1,000 rows, a loop | 1197 | 0.601 | 1.39 | 3.62 | 7.76 |
| from 5,000 rows, no loop | 17 | 0.946 | 3.81 | 4.12 | 4.12 |
| from 5,000 rows, a loop | 691 | 0.865 | 2.08 | 7.49 | 8.86 |
| from 20,000 rows, a loop | 247 | 1.35 | 3.27 | 9.05 | 9.6 |
| from 100,000 rows, a loop | 9 | 3.37 | 10.5 | 10.5 | 10.5 |

Misses that were not refused: median 1,142,563 rows; most 1,142,563

The slowest 1% of the complete: median 15,084 rows; 44 of 52 met a loop; origins {'n5': 7, 'n62': 4, 'n26': 4, 'n2': 3, 'n12': 3, 'n1': 3}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 31.4 | 5.3 | 19.8 | 2.2 | 0.1 | 41.1 | 4.0 | 0.5 | 27.1 | 1.6 | 2.2 | 0.3 |
| the busiest tenth | 40.4 | 8.0 | 26.2 | 9.4 | 0.1 | 15.9 | 6.7 | 0.8 | 30.7 | 2.8 | 3.5 | 1.8 |
| n4 | 56.5 | 11.5 | 21.1 | 10.8 | 0.1 | 0.0 | 4.6 | 1.4 | 39.0 | 1.7 | 2.7 | 17.5 |
| n19 | 40.4 | 8.7 | 29.5 | 10.2 | 0.1 | 11.1 | 8.0 | 0.7 | 28.2 | 4.6 | 4.7 | 0.1 |
| n37 | 43.0 | 6.4 | 28.1 | 11.3 | 0.0 | 11.2 | 8.8 | 0.4 | 27.0 | 4.5 | 5.8 | 0.1 |
| n5 | 41.8 | 8.3 | 29.5 | 8.9 | 0.2 | 11.4 | 4.6 | 2.3 | 34.9 | 2.8 | 3.1 | 0.0 |
| n99 | 29.4 | 7.4 | 21.5 | 22.1 | 0.2 | 19.4 | 5.0 | 0.3 | 27.3 | 1.3 | 1.7 | 0.0 |
| n10 | 39.5 | 8.0 | 27.1 | 5.7 | 0.2 | 19.6 | 5.7 | 0.8 | 32.7 | 3.2 | 3.0 | 0.0 |
| n5, origin of the slowest | 41.8 | 8.3 | 29.5 | 8.9 | 0.2 | 11.4 | 4.6 | 2.3 | 34.9 | 2.8 | 3.1 | 0.0 |
| n62, origin of the slowest | 34.8 | 4.4 | 21.0 | 1.8 | 0.2 | 37.9 | 5.3 | 0.5 | 27.7 | 2.0 | 2.3 | 0.1 |
| n26, origin of the slowest | 33.5 | 6.5 | 22.9 | 1.8 | 0.2 | 35.1 | 4.5 | 0.4 | 28.5 | 2.1 | 3.0 | 0.1 |

In all, each second: {'confirm_changed_total': 104, 'confirm_misses_total': 10531, 'confirm_same_total': 278483, 'disk_read_kb': 99843, 'disk_written_kb': 67596, 'links_pings_total{lane="query"}': 820, 'links_sent_bytes_total{lane="query"}': 51704601, 'links_sent_frames_total{lane="query"}': 67430, 'paths_checks_total': 11252, 'paths_dropped_total': 26747, 'paths_frames_total': 3842, 'paths_mappings_total': 59, 'paths_probes_total': 601376, 'paths_starts_total': 10510, 'paths_visits_total': 1144, 'query_cache_hits_total': 377685, 'query_cache_misses_total': 220731, 'query_refusals_total{reason="backlog"}': 25} 

## Turn 1, 9d254e64: beside-night, from 6 of 6 drivers

{'complete': 5946, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5947 | 0.558 | 0.965 | 1.67 | inf |
| complete | 5946 | 0.558 | 0.963 | 1.66 | 4.72 |
| from 0 rows, no loop | 2301 | 0.436 | 0.686 | 1.05 | 1.67 |
| from 0 rows, a loop | 500 | 0.5 | 0.77 | 1.18 | 2.06 |
| from 1,000 rows, no loop | 592 | 0.576 | 0.848 | 1.33 | 3.07 |
| from 1,000 rows, a loop | 1389 | 0.605 | 0.963 | 1.59 | 1.94 |
| from 5,000 rows, no loop | 22 | 0.704 | 1.03 | 1.52 | 1.52 |
| from 5,000 rows, a loop | 827 | 0.784 | 1.17 | 1.76 | 4.14 |
| from 20,000 rows, a loop | 301 | 1.01 | 1.52 | 2.06 | 2.56 |
| from 100,000 rows, a loop | 14 | 2.76 | 4.54 | 4.72 | 4.72 |

Misses that were not refused: median 1,128,609 rows; most 1,128,609

The slowest 1% of the complete: median 30,104 rows; 58 of 60 met a loop; origins {'n30': 6, 'n4': 6, 'n32': 4, 'n5': 4, 'n37': 3, 'n17': 2}

The machines, in 120 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 38.7 | 8.3 | 19.8 | 6.6 | 0.1 | 26.6 | 4.4 | 1.5 | 35.0 | 0.9 | 2.3 | 0.0 |
| the busiest tenth | 52.8 | 12.2 | 22.8 | 11.9 | 0.0 | 0.2 | 4.9 | 1.5 | 54.0 | 0.8 | 2.6 | 0.1 |
| n5 | 51.6 | 12.4 | 23.7 | 12.2 | 0.0 | 0.0 | 4.5 | 1.5 | 53.2 | 0.9 | 2.9 | 0.0 |
| n10 | 49.9 | 11.4 | 26.0 | 12.6 | 0.0 | 0.0 | 5.6 | 1.6 | 48.6 | 1.2 | 3.1 | 0.1 |
| n99 | 54.2 | 14.0 | 20.9 | 10.8 | 0.0 | 0.1 | 4.2 | 1.1 | 59.7 | 0.5 | 1.8 | 0.0 |
| n96 | 55.0 | 13.1 | 20.3 | 11.6 | 0.1 | 0.1 | 4.7 | 1.0 | 58.4 | 0.6 | 2.3 | 0.0 |
| n4 | 50.8 | 14.1 | 23.6 | 11.5 | 0.0 | 0.1 | 3.7 | 1.5 | 54.9 | 0.9 | 2.3 | 0.5 |
| n37 | 51.5 | 9.5 | 25.1 | 13.8 | 0.0 | 0.1 | 8.0 | 1.5 | 44.2 | 1.3 | 4.1 | 0.1 |
| n30, origin of the slowest | 36.7 | 6.9 | 19.6 | 6.3 | 0.1 | 30.4 | 6.1 | 1.8 | 26.2 | 1.4 | 2.7 | 0.0 |
| n4, origin of the slowest | 50.8 | 14.1 | 23.6 | 11.5 | 0.0 | 0.1 | 3.7 | 1.5 | 54.9 | 0.9 | 2.3 | 0.5 |
| n32, origin of the slowest | 45.6 | 8.1 | 21.4 | 8.4 | 0.0 | 16.5 | 6.6 | 1.9 | 35.2 | 1.7 | 2.8 | 0.0 |

In all, each second: {'disk_read_kb': 59413, 'disk_written_kb': 326556, 'links_pings_total{lane="query"}': 665, 'links_sent_bytes_total{lane="query"}': 158897418, 'links_sent_frames_total{lane="query"}': 29163, 'paths_checks_total': 43783, 'paths_dropped_total': 382, 'paths_frames_total': 485, 'paths_mappings_total': 2, 'paths_probes_total': 3464, 'paths_starts_total': 40682, 'paths_visits_total': 154, 'query_cache_hits_total': 1369213, 'query_cache_misses_total': 1207045} 

## Turn 1, 9d254e64: night, from 6 of 6 drivers

{'complete': 100} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 100 | 122 | 141 | 160 | 177 |
| complete | 100 | 122 | 141 | 160 | 177 |
| from 100,000 rows, a loop | 100 | 122 | 141 | 160 | 177 |

The slowest 1% of the complete: median 1,833,383 rows; 1 of 1 met a loop; origins {'n96': 1}

The machines, in 141 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 36.2 | 7.5 | 18.2 | 5.9 | 0.1 | 32.1 | 4.2 | 1.4 | 31.1 | 1.0 | 0.8 | 0.1 |
| the busiest tenth | 52.0 | 11.6 | 22.4 | 11.1 | 0.0 | 2.9 | 4.6 | 1.5 | 52.0 | 0.8 | 1.0 | 0.1 |
| n5 | 52.1 | 12.8 | 23.3 | 11.9 | 0.0 | 0.0 | 3.9 | 1.4 | 55.0 | 0.8 | 0.9 | 0.1 |
| n99 | 54.4 | 13.2 | 21.5 | 10.6 | 0.0 | 0.2 | 3.7 | 1.3 | 59.4 | 0.5 | 0.8 | 0.1 |
| n93 | 53.1 | 11.4 | 22.5 | 12.6 | 0.0 | 0.4 | 3.9 | 1.4 | 55.1 | 0.6 | 1.0 | 0.1 |
| n96 | 54.6 | 12.3 | 21.1 | 11.2 | 0.1 | 0.7 | 4.3 | 1.2 | 57.6 | 0.5 | 1.0 | 0.1 |
| n10 | 50.5 | 10.8 | 25.4 | 11.7 | 0.0 | 1.6 | 5.6 | 1.6 | 46.5 | 1.5 | 1.2 | 0.1 |
| n98 | 54.1 | 13.3 | 20.7 | 9.8 | 0.0 | 2.0 | 3.0 | 1.7 | 57.0 | 0.6 | 0.6 | 0.1 |
| n96, origin of the slowest | 54.6 | 12.3 | 21.1 | 11.2 | 0.1 | 0.7 | 4.3 | 1.2 | 57.6 | 0.5 | 1.0 | 0.1 |
| n99, origin of the slowest | 54.4 | 13.2 | 21.5 | 10.6 | 0.0 | 0.2 | 3.7 | 1.3 | 59.4 | 0.5 | 0.8 | 0.1 |
| n93, origin of the slowest | 53.1 | 11.4 | 22.5 | 12.6 | 0.0 | 0.4 | 3.9 | 1.4 | 55.1 | 0.6 | 1.0 | 0.1 |

In all, each second: {'disk_read_kb': 61607, 'disk_written_kb': 317541, 'links_pings_total{lane="query"}': 583, 'links_sent_bytes_total{lane="query"}': 141088653, 'links_sent_frames_total{lane="query"}': 26274, 'paths_checks_total': 38610, 'paths_dropped_total': 323, 'paths_frames_total': 524, 'paths_mappings_total': 2, 'paths_probes_total': 3254, 'paths_starts_total': 36083, 'paths_visits_total': 172, 'query_cache_hits_total': 1229937, 'query_cache_misses_total': 1063972} 

## Turn 1, 9d254e64: sync, from 6 of 6 drivers

The machines, in 9 s:

## Turn 1, 9d254e64: next-night, from 6 of 6 drivers

{'complete': 100} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 100 | 32.9 | 50 | 62.1 | 75.9 |
| complete | 100 | 32.9 | 50 | 62.1 | 75.9 |
| from 100,000 rows, a loop | 100 | 32.9 | 50 | 62.1 | 75.9 |

The slowest 1% of the complete: median 1,854,627 rows; 1 of 1 met a loop; origins {'n96': 1}

The machines, in 50 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 40.8 | 9.4 | 10.6 | 4.1 | 1.6 | 33.6 | 3.9 | 1.0 | 37.8 | 0.9 | 0.2 | 0.1 |
| the busiest tenth | 58.6 | 15.6 | 13.7 | 5.9 | 4.1 | 2.2 | 4.5 | 1.2 | 61.9 | 0.7 | 0.2 | 0.1 |
| n93 | 58.3 | 16.2 | 13.5 | 6.6 | 4.3 | 1.1 | 3.1 | 0.6 | 69.1 | 0.2 | 0.2 | 0.1 |
| n99 | 57.7 | 16.4 | 14.0 | 5.1 | 5.1 | 1.6 | 2.9 | 1.0 | 68.6 | 0.2 | 0.2 | 0.1 |
| n91 | 59.7 | 15.5 | 13.5 | 6.4 | 3.1 | 1.8 | 5.2 | 1.6 | 58.8 | 1.0 | 0.2 | 0.1 |
| n79 | 59.8 | 14.4 | 14.8 | 6.1 | 2.7 | 2.2 | 5.2 | 0.7 | 59.6 | 0.9 | 0.2 | 0.1 |
| n63 | 65.6 | 10.7 | 13.8 | 7.1 | 0.7 | 2.2 | 7.7 | 1.9 | 53.5 | 1.8 | 0.3 | 0.2 |
| n96 | 54.0 | 19.4 | 13.1 | 4.4 | 6.9 | 2.2 | 3.8 | 0.4 | 67.5 | 0.2 | 0.2 | 0.1 |
| n96, origin of the slowest | 54.0 | 19.4 | 13.1 | 4.4 | 6.9 | 2.2 | 3.8 | 0.4 | 67.5 | 0.2 | 0.2 | 0.1 |
| n93, origin of the slowest | 58.3 | 16.2 | 13.5 | 6.6 | 4.3 | 1.1 | 3.1 | 0.6 | 69.1 | 0.2 | 0.2 | 0.1 |
| n99, origin of the slowest | 57.7 | 16.4 | 14.0 | 5.1 | 5.1 | 1.6 | 2.9 | 1.0 | 68.6 | 0.2 | 0.2 | 0.1 |

In all, each second: {'confirm_changed_total': 13677, 'confirm_misses_total': 66817, 'confirm_same_total': 5513735, 'disk_read_kb': 865993, 'disk_written_kb': 70405, 'links_pings_total{lane="query"}': 48, 'links_sent_bytes_total{lane="query"}': 49823952, 'links_sent_frames_total{lane="query"}': 9958, 'paths_checks_total': 762, 'paths_dropped_total': 2109, 'paths_frames_total': 221, 'paths_probes_total': 5274, 'paths_starts_total': 734, 'paths_visits_total': 10, 'query_cache_hits_total': 70411, 'query_cache_misses_total': 43274} 

## Turn 1, 9d254e64: after-kept-200, from 6 of 6 drivers

{'complete': 5981, 'busy busy': 48} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6029 | 0.585 | 1.36 | 4.92 | inf |
| complete | 5981 | 0.578 | 1.33 | 3.06 | 9.17 |
| from 0 rows, no loop | 2272 | 0.461 | 1.09 | 2.13 | 4.99 |
| from 0 rows, a loop | 549 | 0.491 | 1.1 | 1.82 | 4.92 |
| from 1,000 rows, no loop | 643 | 0.608 | 1.22 | 2.46 | 4.2 |
| from 1,000 rows, a loop | 1404 | 0.581 | 1.26 | 2.87 | 4.63 |
| from 5,000 rows, no loop | 13 | 0.797 | 1.84 | 2.75 | 2.75 |
| from 5,000 rows, a loop | 801 | 0.832 | 1.7 | 2.87 | 6.64 |
| from 20,000 rows, a loop | 286 | 1.23 | 2.56 | 7.55 | 9.17 |
| from 100,000 rows, a loop | 13 | 3.33 | 5.13 | 7.11 | 7.11 |

The slowest 1% of the complete: median 21,272 rows; 50 of 60 met a loop; origins {'n37': 12, 'n15': 11, 'n6': 8, 'n10': 6, 'n31': 3, 'n4': 3}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 29.1 | 6.3 | 21.0 | 2.7 | 0.7 | 40.1 | 3.4 | 0.4 | 26.8 | 1.3 | 2.4 | 0.0 |
| the busiest tenth | 37.2 | 9.9 | 27.8 | 8.7 | 1.5 | 14.9 | 4.6 | 1.2 | 32.6 | 2.6 | 3.9 | 0.0 |
| n10 | 40.6 | 10.1 | 29.5 | 11.5 | 0.8 | 7.5 | 4.5 | 1.6 | 34.0 | 3.8 | 4.0 | 0.0 |
| n4 | 38.2 | 11.4 | 28.0 | 9.8 | 2.3 | 10.4 | 4.3 | 1.8 | 34.8 | 2.8 | 3.7 | 0.0 |
| n19 | 40.0 | 7.9 | 29.5 | 10.5 | 0.4 | 11.7 | 6.3 | 0.4 | 29.9 | 3.8 | 4.4 | 0.0 |
| n37 | 40.1 | 8.5 | 28.0 | 11.0 | 0.4 | 11.9 | 6.3 | 0.4 | 31.0 | 3.5 | 4.6 | 0.0 |
| n6 | 37.4 | 11.3 | 26.4 | 7.5 | 3.3 | 14.2 | 3.6 | 3.0 | 35.5 | 1.7 | 3.1 | 0.0 |
| n31 | 35.3 | 7.4 | 29.4 | 11.0 | 0.2 | 16.7 | 5.9 | 0.6 | 24.6 | 3.2 | 5.3 | 0.1 |
| n37, origin of the slowest | 40.1 | 8.5 | 28.0 | 11.0 | 0.4 | 11.9 | 6.3 | 0.4 | 31.0 | 3.5 | 4.6 | 0.0 |
| n15, origin of the slowest | 37.8 | 8.7 | 26.3 | 7.3 | 1.3 | 18.7 | 3.8 | 2.1 | 32.4 | 1.9 | 4.5 | 0.0 |
| n6, origin of the slowest | 37.4 | 11.3 | 26.4 | 7.5 | 3.3 | 14.2 | 3.6 | 3.0 | 35.5 | 1.7 | 3.1 | 0.0 |

In all, each second: {'confirm_changed_total': 393, 'confirm_misses_total': 3233, 'confirm_same_total': 383678, 'disk_read_kb': 396843, 'disk_written_kb': 31361, 'links_pings_total{lane="query"}': 842, 'links_sent_bytes_total{lane="query"}': 54287786, 'links_sent_frames_total{lane="query"}': 74014, 'paths_checks_total': 12246, 'paths_dropped_total': 22890, 'paths_frames_total': 3412, 'paths_mappings_total': 21, 'paths_probes_total': 477451, 'paths_starts_total': 11458, 'paths_visits_total': 684, 'query_cache_hits_total': 498232, 'query_cache_misses_total': 122915, 'query_refusals_total{reason="origin_full"}': 1} 

## Turn 1, 9d254e64: after-fresh-200, from 6 of 6 drivers

{'complete': 6038} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6038 | 0.516 | 0.934 | 1.77 | 8.92 |
| complete | 6038 | 0.516 | 0.934 | 1.77 | 8.92 |
| from 0 rows, no loop | 2313 | 0.407 | 0.69 | 1.2 | 2.3 |
| from 0 rows, a loop | 543 | 0.442 | 0.756 | 1.19 | 2.18 |
| from 1,000 rows, no loop | 646 | 0.518 | 0.851 | 1.51 | 2.08 |
| from 1,000 rows, a loop | 1440 | 0.559 | 0.892 | 1.34 | 2.46 |
| from 5,000 rows, no loop | 16 | 0.605 | 1.15 | 1.41 | 1.41 |
| from 5,000 rows, a loop | 796 | 0.745 | 1.11 | 2.13 | 3.39 |
| from 20,000 rows, a loop | 270 | 0.998 | 1.58 | 3 | 4.63 |
| from 100,000 rows, a loop | 14 | 2.7 | 6.66 | 8.92 | 8.92 |

The slowest 1% of the complete: median 17,126 rows; 51 of 61 met a loop; origins {'n10': 18, 'n17': 11, 'n37': 6, 'n7': 4, 'n16': 3, 'n14': 3}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 27.5 | 5.9 | 23.9 | 2.2 | 0.4 | 40.2 | 2.0 | 0.3 | 26.7 | 1.3 | 2.3 | 0.0 |
| the busiest tenth | 29.6 | 9.2 | 31.3 | 6.6 | 1.4 | 22.0 | 2.6 | 0.8 | 28.2 | 2.3 | 3.6 | 0.0 |
| n10 | 32.7 | 9.1 | 34.2 | 9.7 | 0.9 | 13.3 | 3.0 | 3.5 | 26.3 | 3.3 | 4.2 | 0.0 |
| n37 | 35.2 | 6.8 | 32.8 | 9.2 | 0.2 | 15.8 | 6.6 | 0.2 | 25.2 | 3.0 | 5.2 | 0.0 |
| n5 | 30.0 | 11.3 | 31.5 | 5.2 | 1.9 | 20.1 | 2.0 | 1.2 | 30.5 | 1.9 | 4.5 | 0.0 |
| n93 | 31.0 | 8.6 | 31.9 | 6.4 | 0.9 | 21.2 | 1.8 | 0.3 | 33.2 | 1.0 | 2.3 | 0.1 |
| n9 | 29.1 | 10.3 | 30.5 | 6.2 | 1.3 | 22.6 | 2.0 | 0.6 | 28.9 | 2.9 | 3.6 | 0.1 |
| n31 | 27.7 | 6.5 | 32.9 | 8.8 | 0.1 | 23.9 | 2.7 | 0.1 | 22.8 | 2.6 | 4.7 | 0.1 |
| n10, origin of the slowest | 32.7 | 9.1 | 34.2 | 9.7 | 0.9 | 13.3 | 3.0 | 3.5 | 26.3 | 3.3 | 4.2 | 0.0 |
| n17, origin of the slowest | 31.2 | 7.0 | 23.6 | 4.7 | 0.6 | 33.0 | 2.3 | 0.5 | 29.5 | 2.1 | 1.8 | 0.0 |
| n37, origin of the slowest | 35.2 | 6.8 | 32.8 | 9.2 | 0.2 | 15.8 | 6.6 | 0.2 | 25.2 | 3.0 | 5.2 | 0.0 |

In all, each second: {'disk_read_kb': 219739, 'disk_written_kb': 24875, 'links_pings_total{lane="query"}': 590, 'links_sent_bytes_total{lane="query"}': 74580848, 'links_sent_frames_total{lane="query"}': 96610, 'paths_checks_total': 20333, 'paths_dropped_total': 33061, 'paths_frames_total': 3580, 'paths_mappings_total': 10, 'paths_probes_total': 584823, 'paths_starts_total': 19481, 'paths_visits_total': 634, 'query_cache_hits_total': 869913, 'query_cache_misses_total': 106408} 

## Turn 1, 9d254e64: after-kept-300, from 6 of 6 drivers

{'complete': 8804, 'busy busy': 160} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 8964 | 0.898 | 2.32 | inf | inf |
| complete | 8804 | 0.88 | 2.19 | 4.14 | 8.59 |
| from 0 rows, no loop | 3371 | 0.706 | 1.88 | 3.48 | 5.45 |
| from 0 rows, a loop | 778 | 0.775 | 1.93 | 3.73 | 5.81 |
| from 1,000 rows, no loop | 922 | 0.856 | 2.05 | 3.65 | 5.9 |
| from 1,000 rows, a loop | 2040 | 0.897 | 2.17 | 3.57 | 6.48 |
| from 5,000 rows, no loop | 33 | 1.07 | 2.61 | 5.07 | 5.07 |
| from 5,000 rows, a loop | 1210 | 1.18 | 2.42 | 4.57 | 8.59 |
| from 20,000 rows, a loop | 424 | 1.76 | 3.29 | 5.3 | 7.81 |
| from 100,000 rows, a loop | 26 | 4.29 | 6.95 | 7.85 | 7.85 |

The slowest 1% of the complete: median 6,596 rows; 63 of 89 met a loop; origins {'n10': 24, 'n23': 19, 'n4': 13, 'n5': 5, 'n40': 5, 'n19': 4}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 29.9 | 6.9 | 26.4 | 3.9 | 0.7 | 32.2 | 2.5 | 0.4 | 28.3 | 1.6 | 2.6 | 0.0 |
| the busiest tenth | 35.2 | 10.0 | 32.4 | 11.3 | 1.1 | 9.9 | 3.1 | 1.0 | 32.7 | 2.8 | 3.6 | 0.1 |
| n10 | 40.1 | 12.1 | 29.8 | 14.0 | 1.7 | 2.3 | 3.2 | 1.7 | 37.2 | 3.9 | 4.1 | 0.1 |
| n19 | 37.5 | 8.8 | 34.2 | 14.4 | 0.2 | 5.0 | 2.8 | 0.7 | 29.9 | 4.8 | 4.9 | 0.0 |
| n23 | 34.6 | 8.8 | 32.9 | 17.8 | 0.4 | 5.5 | 2.7 | 1.4 | 32.5 | 2.1 | 2.8 | 0.1 |
| n4 | 35.8 | 12.4 | 30.8 | 11.9 | 3.0 | 6.1 | 2.9 | 1.3 | 35.1 | 2.7 | 4.0 | 0.0 |
| n5 | 34.5 | 11.5 | 32.4 | 10.0 | 1.6 | 9.9 | 3.0 | 1.6 | 33.2 | 2.7 | 3.5 | 0.1 |
| n13 | 35.7 | 9.8 | 31.9 | 10.0 | 1.1 | 11.5 | 2.3 | 0.9 | 34.1 | 2.9 | 3.1 | 0.1 |
| n10, origin of the slowest | 40.1 | 12.1 | 29.8 | 14.0 | 1.7 | 2.3 | 3.2 | 1.7 | 37.2 | 3.9 | 4.1 | 0.1 |
| n23, origin of the slowest | 34.6 | 8.8 | 32.9 | 17.8 | 0.4 | 5.5 | 2.7 | 1.4 | 32.5 | 2.1 | 2.8 | 0.1 |
| n4, origin of the slowest | 35.8 | 12.4 | 30.8 | 11.9 | 3.0 | 6.1 | 2.9 | 1.3 | 35.1 | 2.7 | 4.0 | 0.0 |

In all, each second: {'confirm_changed_total': 378, 'confirm_misses_total': 4595, 'confirm_same_total': 628256, 'disk_read_kb': 318459, 'disk_written_kb': 47454, 'links_pings_total{lane="query"}': 1359, 'links_sent_bytes_total{lane="query"}': 72123791, 'links_sent_frames_total{lane="query"}': 105417, 'paths_checks_total': 16957, 'paths_dropped_total': 28296, 'paths_frames_total': 3783, 'paths_mappings_total': 79, 'paths_probes_total': 407960, 'paths_starts_total': 15770, 'paths_visits_total': 1298, 'query_cache_hits_total': 718479, 'query_cache_misses_total': 94933, 'query_refusals_total{reason="origin_full"}': 4} 

## Turn 1, 9d254e64: after-fresh-300, from 6 of 6 drivers

{'complete': 9066, 'busy busy': 90} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 9156 | 1 | 2.11 | 5.62 | inf |
| complete | 9066 | 0.997 | 2.05 | 3.52 | 5.79 |
| from 0 rows, no loop | 3511 | 0.811 | 1.78 | 3.1 | 5.2 |
| from 0 rows, a loop | 771 | 0.85 | 1.64 | 2.64 | 4.49 |
| from 1,000 rows, no loop | 989 | 0.977 | 1.93 | 3.16 | 5.02 |
| from 1,000 rows, a loop | 2109 | 1.09 | 2.16 | 3.61 | 5.38 |
| from 5,000 rows, no loop | 30 | 1.13 | 1.92 | 2.46 | 2.46 |
| from 5,000 rows, a loop | 1226 | 1.26 | 2.36 | 3.8 | 5.79 |
| from 20,000 rows, a loop | 411 | 1.57 | 2.8 | 4.07 | 4.93 |
| from 100,000 rows, a loop | 19 | 3.15 | 4.82 | 5.44 | 5.44 |

The slowest 1% of the complete: median 4,480 rows; 68 of 91 met a loop; origins {'n10': 54, 'n55': 10, 'n37': 8, 'n6': 7, 'n26': 3, 'n62': 3}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 26.9 | 6.7 | 33.0 | 5.7 | 0.3 | 27.3 | 1.8 | 0.4 | 26.2 | 1.5 | 2.7 | 0.1 |
| the busiest tenth | 28.6 | 8.7 | 38.4 | 15.8 | 0.7 | 7.8 | 2.8 | 0.9 | 25.2 | 2.9 | 4.1 | 0.1 |
| n10 | 31.9 | 9.2 | 38.9 | 18.4 | 0.2 | 1.4 | 3.1 | 1.1 | 25.7 | 3.7 | 5.8 | 0.0 |
| n37 | 31.7 | 7.1 | 37.7 | 18.4 | 0.1 | 5.1 | 4.7 | 0.4 | 22.7 | 4.0 | 5.0 | 0.1 |
| n6 | 27.2 | 10.4 | 37.9 | 13.8 | 3.3 | 7.3 | 1.4 | 1.2 | 28.8 | 2.0 | 2.9 | 0.0 |
| n55 | 28.6 | 7.9 | 40.5 | 15.0 | 0.1 | 7.9 | 2.1 | 0.2 | 22.5 | 3.5 | 6.5 | 0.3 |
| n7 | 28.0 | 8.9 | 39.6 | 14.4 | 0.9 | 8.1 | 1.9 | 1.0 | 27.5 | 2.1 | 3.2 | 0.1 |
| n19 | 28.1 | 8.3 | 40.0 | 14.3 | 0.1 | 9.3 | 2.0 | 0.3 | 24.2 | 3.8 | 4.3 | 0.0 |
| n10, origin of the slowest | 31.9 | 9.2 | 38.9 | 18.4 | 0.2 | 1.4 | 3.1 | 1.1 | 25.7 | 3.7 | 5.8 | 0.0 |
| n55, origin of the slowest | 28.6 | 7.9 | 40.5 | 15.0 | 0.1 | 7.9 | 2.1 | 0.2 | 22.5 | 3.5 | 6.5 | 0.3 |
| n37, origin of the slowest | 31.7 | 7.1 | 37.7 | 18.4 | 0.1 | 5.1 | 4.7 | 0.4 | 22.7 | 4.0 | 5.0 | 0.1 |

In all, each second: {'disk_read_kb': 160636, 'disk_written_kb': 26773, 'links_pings_total{lane="query"}': 1204, 'links_sent_bytes_total{lane="query"}': 107725434, 'links_sent_frames_total{lane="query"}': 158256, 'paths_checks_total': 31106, 'paths_dropped_total': 33565, 'paths_frames_total': 4483, 'paths_mappings_total': 110, 'paths_probes_total': 357140, 'paths_starts_total': 29494, 'paths_visits_total': 1853, 'query_cache_hits_total': 1334056, 'query_cache_misses_total': 93204, 'query_refusals_total{reason="origin_full"}': 2} 


## Turn 2, dbed70e6: warm-up, from 6 of 6 drivers

{'busy busy': 15351, 'complete': 6560, 'incomplete deadline': 4} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 21915 | inf | inf | inf | inf |
| complete | 6560 | 1.09 | 4.55 | 9.5 | 10.2 |
| from 0 rows, no loop | 2637 | 0.788 | 3.95 | 9.63 | 9.98 |
| from 0 rows, a loop | 590 | 0.861 | 2.95 | 9.79 | 10 |
| from 1,000 rows, no loop | 677 | 1.1 | 3.72 | 9.61 | 10 |
| from 1,000 rows, a loop | 1533 | 1.17 | 3.71 | 8.58 | 9.97 |
| from 5,000 rows, no loop | 19 | 2.79 | 5.67 | 5.79 | 5.79 |
| from 5,000 rows, a loop | 848 | 2.18 | 5.99 | 8.94 | 10 |
| from 20,000 rows, a loop | 254 | 3.69 | 7.99 | 10.1 | 10.2 |
| from 100,000 rows, a loop | 2 | 7.28 | 7.82 | 7.82 | 7.82 |

Misses that were not refused: median 5,458 rows; most 15,484

The slowest 1% of the complete: median 658 rows; 23 of 66 met a loop; origins {'n1': 7, 'n2': 3, 'n34': 2, 'n83': 2, 'n64': 2, 'n62': 2}

The machines, in 180 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 23.4 | 3.3 | 12.6 | 2.0 | 0.2 | 58.4 | 8.1 | 0.2 | 12.9 | 1.1 | 2.6 | 1.1 |
| the busiest tenth | 44.0 | 7.5 | 16.2 | 9.7 | 0.3 | 22.4 | 9.7 | 0.6 | 26.4 | 1.4 | 3.1 | 9.3 |
| n5 | 64.2 | 10.3 | 16.9 | 8.7 | 0.0 | 0.0 | 9.9 | 0.9 | 41.9 | 1.4 | 4.8 | 14.6 |
| n4 | 63.7 | 9.2 | 18.0 | 9.0 | 0.0 | 0.0 | 10.4 | 1.0 | 40.2 | 1.6 | 3.2 | 15.5 |
| n99 | 67.4 | 11.5 | 14.4 | 6.6 | 0.1 | 0.0 | 7.9 | 1.0 | 42.6 | 0.8 | 2.0 | 24.1 |
| n98 | 64.9 | 11.9 | 14.8 | 6.9 | 0.0 | 1.5 | 7.8 | 1.0 | 44.8 | 0.7 | 2.0 | 19.9 |
| n10 | 35.3 | 6.5 | 22.0 | 4.8 | 0.5 | 30.9 | 13.3 | 0.4 | 20.2 | 2.4 | 4.0 | 0.1 |
| n0 | 36.3 | 7.7 | 5.2 | 14.7 | 1.0 | 35.0 | 2.2 | 0.7 | 20.1 | 0.5 | 1.0 | 18.5 |
| n10, origin of the slowest | 35.3 | 6.5 | 22.0 | 4.8 | 0.5 | 30.9 | 13.3 | 0.4 | 20.2 | 2.4 | 4.0 | 0.1 |
| n0, origin of the slowest | 36.3 | 7.7 | 5.2 | 14.7 | 1.0 | 35.0 | 2.2 | 0.7 | 20.1 | 0.5 | 1.0 | 18.5 |
| n31, origin of the slowest | 30.9 | 4.1 | 19.2 | 4.0 | 0.2 | 41.5 | 11.6 | 0.3 | 13.9 | 2.1 | 5.7 | 0.1 |

In all, each second: {'confirm_changed_total': 29, 'confirm_misses_total': 537, 'confirm_same_total': 20557, 'disk_read_kb': 112886, 'disk_written_kb': 108702, 'links_pings_total{lane="query"}': 1246, 'links_sent_bytes_total{lane="query"}': 14378195, 'links_sent_frames_total{lane="query"}': 27907, 'paths_checks_total': 3604, 'paths_dropped_total': 4606, 'paths_frames_total': 4989, 'paths_mappings_total': 228, 'paths_probes_total': 83074, 'paths_starts_total': 3063, 'paths_visits_total': 2554, 'query_cache_hits_total': 75415, 'query_cache_misses_total': 88430, 'query_refusals_total{reason="backlog"}': 66, 'query_refusals_total{reason="keeper_full"}': 6, 'query_refusals_total{reason="late"}': 5, 'query_refusals_total{reason="origin_full"}': 8} 

## Turn 2, dbed70e6: new-100, from 6 of 6 drivers

{'complete': 3011, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 3012 | 0.494 | 0.994 | 2.32 | inf |
| complete | 3011 | 0.494 | 0.993 | 2.32 | 5.8 |
| from 0 rows, no loop | 1202 | 0.383 | 0.742 | 1.23 | 2.32 |
| from 0 rows, a loop | 266 | 0.433 | 0.785 | 1.76 | 2.18 |
| from 1,000 rows, no loop | 355 | 0.488 | 0.815 | 1.21 | 1.44 |
| from 1,000 rows, a loop | 635 | 0.53 | 0.961 | 2.19 | 3.31 |
| from 5,000 rows, no loop | 10 | 0.64 | 1.01 | 1.06 | 1.06 |
| from 5,000 rows, a loop | 401 | 0.722 | 1.25 | 2.59 | 3.66 |
| from 20,000 rows, a loop | 135 | 1.12 | 2.19 | 5.2 | 5.35 |
| from 100,000 rows, a loop | 7 | 3.32 | 5.8 | 5.8 | 5.8 |

Misses that were not refused: median 1,123,351 rows; most 1,123,351

The slowest 1% of the complete: median 22,912 rows; 30 of 31 met a loop; origins {'n5': 11, 'n35': 2, 'n7': 2, 'n17': 2, 'n57': 2, 'n65': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 22.9 | 4.1 | 16.9 | 2.6 | 0.3 | 53.3 | 5.7 | 0.4 | 16.1 | 1.4 | 2.5 | 0.3 |
| the busiest tenth | 32.7 | 6.3 | 20.6 | 13.2 | 0.4 | 26.7 | 8.4 | 0.6 | 20.8 | 2.2 | 3.3 | 2.5 |
| n5 | 61.1 | 9.0 | 20.1 | 9.7 | 0.0 | 0.0 | 6.9 | 0.8 | 30.9 | 2.0 | 4.7 | 24.0 |
| n25 | 18.1 | 5.2 | 15.3 | 37.2 | 0.7 | 23.4 | 4.7 | 0.3 | 13.4 | 1.5 | 2.4 | 0.0 |
| n23 | 29.1 | 6.4 | 22.4 | 16.9 | 0.7 | 24.5 | 9.3 | 0.4 | 18.5 | 2.0 | 4.1 | 0.0 |
| n63 | 36.1 | 5.8 | 23.2 | 6.8 | 0.1 | 28.0 | 12.0 | 0.5 | 21.5 | 2.5 | 3.8 | 0.1 |
| n10 | 32.4 | 7.6 | 25.3 | 5.1 | 0.4 | 29.2 | 7.2 | 0.4 | 24.7 | 2.2 | 4.1 | 0.0 |
| n68 | 18.6 | 4.4 | 15.0 | 30.9 | 0.7 | 30.3 | 6.1 | 0.3 | 12.8 | 1.0 | 2.3 | 0.0 |
| n5, origin of the slowest | 61.1 | 9.0 | 20.1 | 9.7 | 0.0 | 0.0 | 6.9 | 0.8 | 30.9 | 2.0 | 4.7 | 24.0 |
| n65, origin of the slowest | 35.4 | 5.6 | 18.3 | 7.1 | 0.2 | 33.4 | 9.8 | 1.6 | 20.0 | 3.1 | 2.2 | 0.1 |
| n35, origin of the slowest | 36.6 | 4.2 | 20.5 | 5.2 | 0.1 | 33.4 | 14.1 | 0.5 | 18.2 | 3.0 | 3.0 | 0.0 |

In all, each second: {'disk_read_kb': 126772, 'disk_written_kb': 21461, 'links_pings_total{lane="query"}': 570, 'links_sent_bytes_total{lane="query"}': 42152005, 'links_sent_frames_total{lane="query"}': 47494, 'paths_checks_total': 11502, 'paths_dropped_total': 1957, 'paths_frames_total': 4246, 'paths_mappings_total': 57, 'paths_probes_total': 89240, 'paths_starts_total': 11055, 'paths_visits_total': 1058, 'query_cache_hits_total': 314974, 'query_cache_misses_total': 296888} 

## Turn 2, dbed70e6: new-200, from 6 of 6 drivers

{'complete': 5515, 'busy busy': 440} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5955 | 0.71 | 3.1 | inf | inf |
| complete | 5515 | 0.679 | 1.37 | 4.46 | 9.96 |
| from 0 rows, no loop | 2185 | 0.537 | 1.1 | 3.7 | 9.96 |
| from 0 rows, a loop | 464 | 0.576 | 1.19 | 3.66 | 5.5 |
| from 1,000 rows, no loop | 640 | 0.678 | 1.38 | 5.31 | 8.84 |
| from 1,000 rows, a loop | 1145 | 0.706 | 1.32 | 5.14 | 9.61 |
| from 5,000 rows, no loop | 11 | 0.787 | 0.863 | 0.889 | 0.889 |
| from 5,000 rows, a loop | 809 | 0.87 | 1.5 | 5.42 | 8.08 |
| from 20,000 rows, a loop | 249 | 1.32 | 2.41 | 5.37 | 6.58 |
| from 100,000 rows, a loop | 12 | 3.79 | 4.26 | 5.5 | 5.5 |

The slowest 1% of the complete: median 2,818 rows; 33 of 56 met a loop; origins {'n5': 14, 'n3': 6, 'n33': 5, 'n37': 4, 'n1': 2, 'n79': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 25.2 | 5.1 | 22.9 | 3.0 | 0.2 | 43.6 | 5.3 | 0.4 | 19.2 | 1.7 | 2.7 | 0.2 |
| the busiest tenth | 34.0 | 7.9 | 29.0 | 11.7 | 0.1 | 17.3 | 6.8 | 0.6 | 24.4 | 2.8 | 4.4 | 1.7 |
| n5 | 54.1 | 15.6 | 21.2 | 8.9 | 0.1 | 0.0 | 4.7 | 1.0 | 39.3 | 1.9 | 5.3 | 16.6 |
| n23 | 31.3 | 7.6 | 29.4 | 19.2 | 0.1 | 12.4 | 5.9 | 0.6 | 23.9 | 2.8 | 4.3 | 0.0 |
| n25 | 19.7 | 6.4 | 21.9 | 37.7 | 0.3 | 13.9 | 5.2 | 0.2 | 15.0 | 1.9 | 2.8 | 0.0 |
| n10 | 34.9 | 7.7 | 32.0 | 10.7 | 0.1 | 14.7 | 5.2 | 0.8 | 27.3 | 3.2 | 4.6 | 0.1 |
| n63 | 36.7 | 6.6 | 28.7 | 6.9 | 0.2 | 20.9 | 9.9 | 0.3 | 24.2 | 2.7 | 5.3 | 0.2 |
| n4 | 32.2 | 7.9 | 33.2 | 5.4 | 0.1 | 21.3 | 4.9 | 1.4 | 26.4 | 2.9 | 3.5 | 0.0 |
| n5, origin of the slowest | 54.1 | 15.6 | 21.2 | 8.9 | 0.1 | 0.0 | 4.7 | 1.0 | 39.3 | 1.9 | 5.3 | 16.6 |
| n3, origin of the slowest | 11.3 | 2.3 | 9.3 | 0.1 | 0.0 | 77.0 | 0.6 | 0.7 | 10.6 | 0.5 | 0.8 | 0.0 |
| n9, origin of the slowest | 31.3 | 6.8 | 27.2 | 4.6 | 0.1 | 30.0 | 6.9 | 0.8 | 23.0 | 2.7 | 3.6 | 0.0 |

In all, each second: {'disk_read_kb': 103518, 'disk_written_kb': 27507, 'links_pings_total{lane="query"}': 833, 'links_sent_bytes_total{lane="query"}': 63818891, 'links_sent_frames_total{lane="query"}': 79332, 'paths_checks_total': 19137, 'paths_dropped_total': 2569, 'paths_frames_total': 4183, 'paths_mappings_total': 51, 'paths_probes_total': 82554, 'paths_starts_total': 18383, 'paths_visits_total': 709, 'query_cache_hits_total': 629866, 'query_cache_misses_total': 274140, 'query_refusals_total{reason="backlog"}': 15, 'query_refusals_total{reason="late"}': 2, 'query_refusals_total{reason="origin_full"}': 1} 

## Turn 2, dbed70e6: kept-200, from 6 of 6 drivers

{'complete': 5954, 'busy busy': 10, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5965 | 0.604 | 1.25 | 2.8 | inf |
| complete | 5954 | 0.603 | 1.24 | 2.65 | 9.88 |
| from 0 rows, no loop | 2273 | 0.455 | 0.906 | 1.86 | 3.76 |
| from 0 rows, a loop | 522 | 0.475 | 0.97 | 2.35 | 3.4 |
| from 1,000 rows, no loop | 661 | 0.603 | 1.09 | 2.19 | 3.84 |
| from 1,000 rows, a loop | 1377 | 0.614 | 1.14 | 2.37 | 3.5 |
| from 5,000 rows, no loop | 18 | 0.719 | 1.25 | 1.84 | 1.84 |
| from 5,000 rows, a loop | 817 | 0.922 | 1.65 | 2.78 | 4 |
| from 20,000 rows, a loop | 276 | 1.24 | 2.33 | 3.88 | 9.88 |
| from 100,000 rows, a loop | 10 | 3.29 | 4.18 | 5.86 | 5.86 |

Misses that were not refused: median 1,102,740 rows; most 1,102,740

The slowest 1% of the complete: median 10,263 rows; 48 of 60 met a loop; origins {'n5': 21, 'n10': 8, 'n17': 7, 'n25': 4, 'n63': 3, 'n18': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 25.4 | 4.9 | 22.4 | 3.6 | 0.2 | 43.6 | 4.9 | 0.4 | 19.3 | 1.8 | 2.6 | 0.0 |
| the busiest tenth | 35.2 | 7.6 | 28.1 | 11.6 | 0.2 | 17.3 | 7.1 | 1.0 | 26.5 | 2.8 | 3.5 | 0.0 |
| n10 | 40.0 | 7.5 | 32.4 | 14.7 | 0.0 | 5.4 | 7.5 | 3.0 | 27.1 | 4.0 | 3.6 | 0.0 |
| n5 | 39.4 | 6.8 | 31.6 | 11.9 | 0.0 | 10.3 | 5.9 | 1.3 | 29.0 | 3.2 | 4.8 | 0.0 |
| n37 | 37.8 | 6.2 | 30.9 | 8.7 | 0.0 | 16.4 | 9.8 | 0.2 | 22.1 | 4.5 | 4.5 | 0.0 |
| n93 | 34.3 | 10.8 | 28.1 | 9.4 | 0.5 | 16.9 | 5.2 | 0.4 | 34.2 | 1.5 | 2.9 | 0.1 |
| n25 | 24.0 | 7.1 | 21.6 | 29.7 | 0.2 | 17.4 | 5.0 | 0.1 | 20.0 | 2.1 | 2.5 | 0.1 |
| n63 | 39.7 | 6.5 | 25.6 | 8.4 | 0.1 | 19.8 | 11.8 | 0.3 | 24.4 | 3.5 | 4.0 | 0.1 |
| n5, origin of the slowest | 39.4 | 6.8 | 31.6 | 11.9 | 0.0 | 10.3 | 5.9 | 1.3 | 29.0 | 3.2 | 4.8 | 0.0 |
| n10, origin of the slowest | 40.0 | 7.5 | 32.4 | 14.7 | 0.0 | 5.4 | 7.5 | 3.0 | 27.1 | 4.0 | 3.6 | 0.0 |
| n17, origin of the slowest | 36.0 | 5.5 | 23.9 | 7.7 | 0.1 | 26.8 | 8.1 | 1.1 | 25.9 | 1.7 | 2.4 | 0.0 |

In all, each second: {'confirm_changed_total': 81, 'confirm_misses_total': 3698, 'confirm_same_total': 121435, 'disk_read_kb': 49015, 'disk_written_kb': 15388, 'links_pings_total{lane="query"}': 821, 'links_sent_bytes_total{lane="query"}': 62879240, 'links_sent_frames_total{lane="query"}': 77646, 'paths_checks_total': 18126, 'paths_dropped_total': 2195, 'paths_frames_total': 3743, 'paths_mappings_total': 17, 'paths_probes_total': 83582, 'paths_starts_total': 17020, 'paths_visits_total': 319, 'query_cache_hits_total': 634565, 'query_cache_misses_total': 239025} 

## Turn 2, dbed70e6: beside-night, from 6 of 6 drivers

{'complete': 5946, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5947 | 0.581 | 1.05 | 1.95 | inf |
| complete | 5946 | 0.58 | 1.05 | 1.95 | 5.11 |
| from 0 rows, no loop | 2305 | 0.465 | 0.754 | 1.36 | 2.52 |
| from 0 rows, a loop | 502 | 0.496 | 0.837 | 1.54 | 2.43 |
| from 1,000 rows, no loop | 595 | 0.615 | 0.96 | 1.99 | 4.57 |
| from 1,000 rows, a loop | 1381 | 0.632 | 0.991 | 1.79 | 2.32 |
| from 5,000 rows, no loop | 22 | 0.82 | 1.01 | 1.98 | 1.98 |
| from 5,000 rows, a loop | 827 | 0.823 | 1.26 | 2.27 | 3.96 |
| from 20,000 rows, a loop | 300 | 1.03 | 1.66 | 2.37 | 2.75 |
| from 100,000 rows, a loop | 14 | 2.66 | 4.73 | 5.11 | 5.11 |

Misses that were not refused: median 1,128,609 rows; most 1,128,609

The slowest 1% of the complete: median 15,349 rows; 49 of 60 met a loop; origins {'n5': 4, 'n31': 4, 'n3': 4, 'n4': 3, 'n19': 3, 'n32': 2}

The machines, in 120 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 37.3 | 8.3 | 18.6 | 6.4 | 0.2 | 29.2 | 4.8 | 1.5 | 34.5 | 0.7 | 2.5 | 0.1 |
| the busiest tenth | 52.4 | 12.7 | 22.4 | 12.0 | 0.4 | 0.1 | 6.4 | 1.3 | 52.0 | 0.9 | 3.2 | 0.1 |
| n5 | 52.8 | 12.9 | 22.8 | 11.4 | 0.0 | 0.0 | 5.1 | 1.3 | 53.9 | 1.0 | 3.2 | 0.1 |
| n4 | 53.3 | 12.5 | 22.1 | 12.0 | 0.1 | 0.0 | 4.8 | 1.1 | 54.5 | 1.0 | 3.1 | 0.0 |
| n97 | 49.1 | 14.0 | 22.9 | 13.6 | 0.3 | 0.1 | 6.6 | 1.2 | 50.3 | 1.0 | 3.0 | 0.1 |
| n93 | 51.5 | 14.3 | 22.2 | 11.6 | 0.3 | 0.1 | 5.9 | 1.3 | 54.1 | 0.6 | 2.9 | 0.1 |
| n10 | 51.0 | 12.0 | 23.6 | 13.0 | 0.2 | 0.1 | 7.6 | 1.4 | 47.4 | 1.5 | 3.9 | 0.1 |
| n6 | 51.2 | 13.3 | 22.0 | 10.9 | 2.5 | 0.1 | 4.6 | 1.5 | 54.2 | 0.7 | 2.4 | 0.0 |
| n5, origin of the slowest | 52.8 | 12.9 | 22.8 | 11.4 | 0.0 | 0.0 | 5.1 | 1.3 | 53.9 | 1.0 | 3.2 | 0.1 |
| n31, origin of the slowest | 46.5 | 9.7 | 24.9 | 11.9 | 0.2 | 6.8 | 7.6 | 2.2 | 37.4 | 1.3 | 5.3 | 0.1 |
| n3, origin of the slowest | 23.8 | 5.9 | 7.8 | 0.1 | 0.0 | 62.3 | 0.9 | 1.7 | 24.6 | 0.4 | 0.8 | 0.0 |

In all, each second: {'disk_read_kb': 64838, 'disk_written_kb': 250723, 'links_pings_total{lane="query"}': 741, 'links_sent_bytes_total{lane="query"}': 146311509, 'links_sent_frames_total{lane="query"}': 23525, 'paths_checks_total': 38874, 'paths_dropped_total': 757, 'paths_frames_total': 345, 'paths_mappings_total': 2, 'paths_probes_total': 4146, 'paths_starts_total': 36308, 'paths_visits_total': 59, 'query_cache_hits_total': 1283860, 'query_cache_misses_total': 1087185} 

## Turn 2, dbed70e6: night, from 6 of 6 drivers

{'complete': 100} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 100 | 154 | 183 | 205 | 237 |
| complete | 100 | 154 | 183 | 205 | 237 |
| from 100,000 rows, a loop | 100 | 154 | 183 | 205 | 237 |

The slowest 1% of the complete: median 1,493,552 rows; 1 of 1 met a loop; origins {'n97': 1}

The machines, in 183 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 29.9 | 6.2 | 14.6 | 4.8 | 0.2 | 44.4 | 3.9 | 1.2 | 25.3 | 0.7 | 0.7 | 0.1 |
| the busiest tenth | 47.1 | 10.6 | 19.7 | 9.5 | 0.3 | 12.8 | 5.1 | 1.3 | 45.2 | 0.9 | 1.0 | 0.1 |
| n97 | 51.6 | 13.8 | 21.8 | 12.4 | 0.3 | 0.1 | 4.9 | 1.3 | 55.0 | 0.7 | 1.1 | 0.1 |
| n93 | 52.0 | 12.5 | 21.9 | 10.5 | 0.3 | 2.7 | 4.7 | 1.4 | 54.3 | 0.5 | 1.0 | 0.1 |
| n10 | 52.7 | 11.2 | 21.6 | 11.3 | 0.3 | 3.0 | 6.2 | 1.4 | 48.5 | 1.4 | 1.1 | 0.1 |
| n96 | 53.9 | 10.8 | 19.5 | 9.2 | 0.2 | 6.4 | 5.5 | 1.6 | 49.2 | 0.9 | 0.8 | 0.1 |
| n99 | 44.0 | 11.3 | 18.2 | 7.9 | 0.1 | 18.5 | 3.5 | 1.1 | 47.7 | 0.4 | 0.7 | 0.1 |
| n6 | 42.5 | 10.4 | 18.2 | 8.2 | 1.8 | 18.9 | 3.9 | 1.2 | 42.8 | 0.7 | 0.7 | 0.1 |
| n97, origin of the slowest | 51.6 | 13.8 | 21.8 | 12.4 | 0.3 | 0.1 | 4.9 | 1.3 | 55.0 | 0.7 | 1.1 | 0.1 |
| n93, origin of the slowest | 52.0 | 12.5 | 21.9 | 10.5 | 0.3 | 2.7 | 4.7 | 1.4 | 54.3 | 0.5 | 1.0 | 0.1 |
| n95, origin of the slowest | 37.3 | 9.0 | 16.2 | 6.4 | 0.3 | 30.8 | 3.5 | 1.2 | 38.4 | 0.4 | 0.8 | 0.1 |

In all, each second: {'disk_read_kb': 54334, 'disk_written_kb': 219582, 'links_pings_total{lane="query"}': 501, 'links_sent_bytes_total{lane="query"}': 106188597, 'links_sent_frames_total{lane="query"}': 16597, 'paths_checks_total': 27809, 'paths_dropped_total': 521, 'paths_frames_total': 364, 'paths_mappings_total': 1, 'paths_probes_total': 3652, 'paths_starts_total': 26080, 'paths_visits_total': 66, 'query_cache_hits_total': 942013, 'query_cache_misses_total': 792088} 

## Turn 2, dbed70e6: sync, from 6 of 6 drivers

The machines, in 8 s:

## Turn 2, dbed70e6: next-night, from 6 of 6 drivers

{'complete': 100} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 100 | 31.7 | 46 | 62.8 | 64.1 |
| complete | 100 | 31.7 | 46 | 62.8 | 64.1 |
| from 100,000 rows, a loop | 100 | 31.7 | 46 | 62.8 | 64.1 |

The slowest 1% of the complete: median 1,698,911 rows; 1 of 1 met a loop; origins {'n93': 1}

The machines, in 46 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 48.7 | 8.7 | 12.5 | 5.4 | 1.2 | 23.5 | 4.7 | 1.0 | 43.5 | 1.0 | 0.2 | 0.1 |
| the busiest tenth | 59.7 | 12.5 | 15.7 | 8.7 | 2.5 | 0.9 | 4.9 | 0.7 | 63.6 | 0.4 | 0.2 | 0.1 |
| n63 | 61.6 | 10.6 | 18.0 | 8.2 | 1.2 | 0.4 | 4.4 | 0.8 | 64.6 | 0.3 | 0.3 | 0.1 |
| n91 | 64.7 | 11.7 | 14.4 | 7.6 | 1.2 | 0.4 | 6.7 | 0.6 | 67.3 | 0.2 | 0.2 | 0.1 |
| n79 | 60.4 | 12.9 | 17.0 | 7.3 | 2.0 | 0.4 | 5.3 | 1.0 | 65.2 | 0.3 | 0.2 | 0.1 |
| n95 | 61.4 | 13.1 | 15.1 | 6.8 | 2.7 | 0.8 | 4.4 | 0.6 | 67.9 | 0.3 | 0.2 | 0.0 |
| n25 | 47.4 | 11.0 | 15.6 | 23.7 | 1.6 | 0.8 | 3.2 | 0.8 | 50.1 | 0.3 | 0.2 | 0.1 |
| n99 | 60.3 | 13.1 | 16.3 | 6.2 | 3.3 | 0.9 | 3.8 | 0.5 | 67.5 | 0.2 | 0.2 | 0.1 |
| n93, origin of the slowest | 58.3 | 13.1 | 17.6 | 6.6 | 3.5 | 1.0 | 5.2 | 0.5 | 63.9 | 0.2 | 0.2 | 0.0 |
| n96, origin of the slowest | 58.0 | 15.5 | 14.6 | 7.2 | 3.3 | 1.4 | 4.9 | 0.5 | 66.4 | 0.2 | 0.2 | 0.1 |
| n97, origin of the slowest | 52.3 | 16.6 | 16.4 | 6.1 | 6.6 | 2.0 | 3.9 | 0.8 | 62.8 | 0.2 | 0.2 | 0.0 |

In all, each second: {'confirm_changed_total': 16766, 'confirm_misses_total': 76609, 'confirm_same_total': 6747416, 'disk_read_kb': 940879, 'disk_written_kb': 38002, 'links_pings_total{lane="query"}': 67, 'links_sent_bytes_total{lane="query"}': 62396571, 'links_sent_frames_total{lane="query"}': 11741, 'paths_checks_total': 1626, 'paths_dropped_total': 2676, 'paths_frames_total': 279, 'paths_probes_total': 5144, 'paths_starts_total': 1564, 'paths_visits_total': 17, 'query_cache_hits_total': 87511, 'query_cache_misses_total': 47631} 

## Turn 2, dbed70e6: after-kept-200, from 6 of 6 drivers

{'complete': 5944, 'busy busy': 85} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6029 | 0.749 | 2.11 | inf | inf |
| complete | 5944 | 0.738 | 2.04 | 3.88 | 9.3 |
| from 0 rows, no loop | 2263 | 0.544 | 1.85 | 3.21 | 5.85 |
| from 0 rows, a loop | 549 | 0.616 | 1.95 | 3.15 | 6.04 |
| from 1,000 rows, no loop | 634 | 0.67 | 1.98 | 3.58 | 6.27 |
| from 1,000 rows, a loop | 1393 | 0.737 | 2.03 | 4.4 | 5.98 |
| from 5,000 rows, no loop | 13 | 0.679 | 2.57 | 3.03 | 3.03 |
| from 5,000 rows, a loop | 794 | 1.01 | 2.3 | 5.08 | 6.16 |
| from 20,000 rows, a loop | 286 | 1.41 | 2.68 | 6.58 | 9.3 |
| from 100,000 rows, a loop | 12 | 3.1 | 4.4 | 5.43 | 5.43 |

The slowest 1% of the complete: median 2,513 rows; 43 of 60 met a loop; origins {'n10': 24, 'n6': 20, 'n4': 3, 'n15': 2, 'n32': 2, 'n37': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 22.0 | 5.1 | 22.8 | 3.4 | 0.3 | 46.5 | 3.6 | 0.2 | 18.2 | 1.3 | 2.6 | 0.0 |
| the busiest tenth | 32.4 | 8.9 | 29.4 | 11.8 | 0.5 | 17.1 | 4.8 | 0.6 | 27.9 | 2.3 | 3.9 | 0.1 |
| n10 | 38.9 | 9.1 | 32.6 | 14.7 | 0.2 | 4.6 | 5.7 | 0.8 | 30.4 | 3.8 | 4.6 | 0.1 |
| n25 | 21.8 | 7.6 | 24.6 | 36.2 | 0.2 | 9.5 | 4.7 | 0.3 | 15.8 | 2.1 | 4.6 | 0.0 |
| n6 | 32.9 | 9.7 | 31.8 | 9.2 | 1.0 | 15.4 | 3.6 | 1.3 | 31.4 | 1.6 | 3.4 | 0.1 |
| n4 | 33.6 | 10.0 | 31.5 | 8.3 | 0.5 | 16.0 | 3.7 | 1.1 | 30.8 | 2.6 | 3.4 | 0.1 |
| n93 | 33.2 | 11.0 | 30.0 | 8.6 | 0.9 | 16.3 | 6.5 | 0.2 | 32.7 | 0.9 | 2.9 | 0.0 |
| n37 | 33.5 | 6.7 | 30.0 | 9.8 | 0.1 | 19.9 | 6.5 | 0.2 | 22.8 | 3.3 | 4.7 | 0.1 |
| n10, origin of the slowest | 38.9 | 9.1 | 32.6 | 14.7 | 0.2 | 4.6 | 5.7 | 0.8 | 30.4 | 3.8 | 4.6 | 0.1 |
| n6, origin of the slowest | 32.9 | 9.7 | 31.8 | 9.2 | 1.0 | 15.4 | 3.6 | 1.3 | 31.4 | 1.6 | 3.4 | 0.1 |
| n15, origin of the slowest | 34.2 | 6.6 | 27.6 | 9.0 | 0.2 | 22.5 | 5.1 | 0.4 | 26.5 | 2.4 | 4.6 | 0.0 |

In all, each second: {'confirm_changed_total': 97, 'confirm_misses_total': 530, 'confirm_same_total': 96836, 'disk_read_kb': 211363, 'disk_written_kb': 18501, 'links_pings_total{lane="query"}': 930, 'links_sent_bytes_total{lane="query"}': 64695830, 'links_sent_frames_total{lane="query"}': 80964, 'paths_checks_total': 19138, 'paths_dropped_total': 5655, 'paths_frames_total': 4293, 'paths_mappings_total': 104, 'paths_probes_total': 65740, 'paths_starts_total': 18141, 'paths_visits_total': 1132, 'query_cache_hits_total': 764423, 'query_cache_misses_total': 132849, 'query_refusals_total{reason="origin_full"}': 2} 

## Turn 2, dbed70e6: after-fresh-200, from 6 of 6 drivers

{'complete': 6037, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6038 | 0.502 | 0.887 | 1.68 | inf |
| complete | 6037 | 0.502 | 0.886 | 1.65 | 6.13 |
| from 0 rows, no loop | 2315 | 0.398 | 0.639 | 1.11 | 2.89 |
| from 0 rows, a loop | 544 | 0.435 | 0.707 | 1.36 | 2.16 |
| from 1,000 rows, no loop | 642 | 0.51 | 0.788 | 1.44 | 3.1 |
| from 1,000 rows, a loop | 1442 | 0.552 | 0.841 | 1.34 | 3.21 |
| from 5,000 rows, no loop | 16 | 0.656 | 0.998 | 1.51 | 1.51 |
| from 5,000 rows, a loop | 794 | 0.715 | 1.09 | 1.97 | 3.42 |
| from 20,000 rows, a loop | 271 | 0.958 | 1.49 | 2.6 | 3.14 |
| from 100,000 rows, a loop | 13 | 2.87 | 4.97 | 6.13 | 6.13 |

Misses that were not refused: median 1,086,900 rows; most 1,086,900

The slowest 1% of the complete: median 13,073 rows; 50 of 61 met a loop; origins {'n17': 19, 'n10': 13, 'n16': 5, 'n5': 3, 'n67': 3, 'n7': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 18.2 | 4.1 | 21.0 | 2.0 | 0.3 | 54.5 | 1.7 | 0.2 | 15.9 | 1.3 | 2.4 | 0.0 |
| the busiest tenth | 25.0 | 7.1 | 27.4 | 9.6 | 0.5 | 30.4 | 2.5 | 0.4 | 22.6 | 1.9 | 3.4 | 0.0 |
| n10 | 33.0 | 8.1 | 33.8 | 10.2 | 0.3 | 14.5 | 3.4 | 0.7 | 27.3 | 3.8 | 3.8 | 0.0 |
| n25 | 22.9 | 5.8 | 24.3 | 23.5 | 0.2 | 23.3 | 3.9 | 0.2 | 17.9 | 1.6 | 3.8 | 0.0 |
| n5 | 27.6 | 8.8 | 29.7 | 3.9 | 0.7 | 29.4 | 2.3 | 0.7 | 26.0 | 1.8 | 4.4 | 0.1 |
| n97 | 25.7 | 8.8 | 25.3 | 8.6 | 0.8 | 30.8 | 2.1 | 0.2 | 27.8 | 1.2 | 2.6 | 0.1 |
| n93 | 24.8 | 8.3 | 28.9 | 3.6 | 0.8 | 33.6 | 1.9 | 0.2 | 26.9 | 0.8 | 2.5 | 0.0 |
| n9 | 25.9 | 6.9 | 28.1 | 4.8 | 0.5 | 33.7 | 2.2 | 0.4 | 22.6 | 2.7 | 3.4 | 0.1 |
| n17, origin of the slowest | 26.3 | 5.1 | 24.3 | 4.9 | 0.3 | 39.1 | 2.2 | 0.6 | 20.9 | 2.5 | 2.4 | 0.0 |
| n10, origin of the slowest | 33.0 | 8.1 | 33.8 | 10.2 | 0.3 | 14.5 | 3.4 | 0.7 | 27.3 | 3.8 | 3.8 | 0.0 |
| n16, origin of the slowest | 16.1 | 3.9 | 19.1 | 0.5 | 0.4 | 60.0 | 1.5 | 0.2 | 14.4 | 1.1 | 2.1 | 0.1 |

In all, each second: {'disk_read_kb': 136254, 'disk_written_kb': 17418, 'links_pings_total{lane="query"}': 548, 'links_sent_bytes_total{lane="query"}': 66845168, 'links_sent_frames_total{lane="query"}': 74762, 'paths_checks_total': 20157, 'paths_dropped_total': 6453, 'paths_frames_total': 3930, 'paths_mappings_total': 4, 'paths_probes_total': 88452, 'paths_starts_total': 19364, 'paths_visits_total': 328, 'query_cache_hits_total': 868759, 'query_cache_misses_total': 105988} 

## Turn 2, dbed70e6: after-kept-300, from 6 of 6 drivers

{'complete': 7964, 'busy busy': 999, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 8964 | 1.07 | inf | inf | inf |
| complete | 7964 | 0.967 | 2.33 | 3.88 | 7.63 |
| from 0 rows, no loop | 3044 | 0.788 | 2.16 | 3.4 | 6.75 |
| from 0 rows, a loop | 712 | 0.836 | 2.2 | 3.17 | 4.32 |
| from 1,000 rows, no loop | 844 | 0.928 | 2.27 | 3.34 | 5.22 |
| from 1,000 rows, a loop | 1834 | 0.953 | 2.27 | 3.45 | 7.63 |
| from 5,000 rows, no loop | 28 | 1.12 | 3 | 5.06 | 5.06 |
| from 5,000 rows, a loop | 1093 | 1.27 | 2.61 | 5.44 | 7.62 |
| from 20,000 rows, a loop | 387 | 1.71 | 2.95 | 5.09 | 6.32 |
| from 100,000 rows, a loop | 22 | 3.22 | 5 | 5.91 | 5.91 |

Misses that were not refused: median 1,124,795 rows; most 1,124,795

The slowest 1% of the complete: median 6,528 rows; 57 of 80 met a loop; origins {'n10': 26, 'n4': 11, 'n23': 8, 'n7': 8, 'n17': 4, 'n62': 3}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 23.1 | 5.6 | 27.0 | 4.0 | 0.3 | 40.0 | 2.4 | 0.3 | 20.4 | 1.5 | 2.7 | 0.1 |
| the busiest tenth | 31.6 | 9.0 | 33.7 | 13.4 | 0.5 | 11.7 | 3.2 | 0.6 | 29.0 | 2.3 | 3.7 | 0.1 |
| n10 | 35.9 | 9.5 | 35.9 | 16.9 | 0.1 | 1.7 | 2.7 | 0.9 | 32.4 | 3.6 | 3.7 | 0.0 |
| n93 | 31.9 | 10.3 | 35.7 | 13.6 | 0.6 | 7.9 | 5.4 | 0.2 | 31.2 | 1.1 | 3.4 | 0.0 |
| n13 | 35.1 | 8.6 | 34.5 | 13.0 | 0.2 | 8.7 | 3.3 | 0.6 | 30.8 | 3.0 | 3.5 | 0.3 |
| n23 | 37.1 | 7.6 | 34.4 | 11.8 | 0.1 | 8.9 | 3.4 | 0.9 | 32.0 | 2.2 | 4.5 | 0.0 |
| n4 | 34.0 | 10.1 | 34.7 | 12.0 | 0.3 | 9.0 | 1.5 | 1.2 | 32.3 | 2.8 | 4.2 | 0.1 |
| n90 | 21.1 | 8.4 | 27.2 | 33.1 | 0.6 | 9.6 | 2.4 | 0.2 | 22.3 | 0.8 | 2.6 | 0.3 |
| n10, origin of the slowest | 35.9 | 9.5 | 35.9 | 16.9 | 0.1 | 1.7 | 2.7 | 0.9 | 32.4 | 3.6 | 3.7 | 0.0 |
| n4, origin of the slowest | 34.0 | 10.1 | 34.7 | 12.0 | 0.3 | 9.0 | 1.5 | 1.2 | 32.3 | 2.8 | 4.2 | 0.1 |
| n23, origin of the slowest | 37.1 | 7.6 | 34.4 | 11.8 | 0.1 | 8.9 | 3.4 | 0.9 | 32.0 | 2.2 | 4.5 | 0.0 |

In all, each second: {'confirm_changed_total': 115, 'confirm_misses_total': 933, 'confirm_same_total': 158105, 'disk_read_kb': 111100, 'disk_written_kb': 23123, 'links_pings_total{lane="query"}': 1210, 'links_sent_bytes_total{lane="query"}': 84896337, 'links_sent_frames_total{lane="query"}': 107155, 'paths_checks_total': 26062, 'paths_dropped_total': 5521, 'paths_frames_total': 4759, 'paths_mappings_total': 171, 'paths_probes_total': 72110, 'paths_starts_total': 24537, 'paths_visits_total': 1744, 'query_cache_hits_total': 1071281, 'query_cache_misses_total': 92385, 'query_refusals_total{reason="backlog"}': 22, 'query_refusals_total{reason="keeper_full"}': 3, 'query_refusals_total{reason="origin_full"}': 4, 'query_refusals_total{reason="unstarted"}': 2} 

## Turn 2, dbed70e6: after-fresh-300, from 6 of 6 drivers

{'complete': 8622, 'busy busy': 534} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 9156 | 1.29 | 3.21 | inf | inf |
| complete | 8622 | 1.23 | 2.6 | 4.36 | 9.43 |
| from 0 rows, no loop | 3353 | 1.06 | 2.44 | 3.83 | 8.64 |
| from 0 rows, a loop | 742 | 1.02 | 2.31 | 3.8 | 4.68 |
| from 1,000 rows, no loop | 940 | 1.23 | 2.59 | 4.35 | 8.36 |
| from 1,000 rows, a loop | 2006 | 1.27 | 2.62 | 4.5 | 8.92 |
| from 5,000 rows, no loop | 28 | 1.49 | 3.02 | 4.23 | 4.23 |
| from 5,000 rows, a loop | 1151 | 1.4 | 2.88 | 6.65 | 9.43 |
| from 20,000 rows, a loop | 382 | 1.8 | 3.15 | 5.05 | 7.26 |
| from 100,000 rows, a loop | 20 | 3.82 | 5.21 | 6.33 | 6.33 |

The slowest 1% of the complete: median 3,300 rows; 64 of 87 met a loop; origins {'n10': 40, 'n4': 20, 'n6': 6, 'n24': 4, 'n22': 4, 'n26': 3}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 22.2 | 5.6 | 30.1 | 4.7 | 0.3 | 37.0 | 1.7 | 0.3 | 20.4 | 1.5 | 3.0 | 0.0 |
| the busiest tenth | 29.9 | 8.8 | 36.2 | 13.2 | 0.5 | 11.4 | 2.6 | 0.5 | 27.9 | 2.3 | 4.1 | 0.1 |
| n10 | 34.0 | 8.9 | 37.3 | 17.0 | 0.1 | 2.6 | 4.5 | 0.5 | 27.7 | 3.2 | 5.3 | 0.0 |
| n4 | 32.6 | 10.5 | 36.2 | 15.2 | 0.4 | 5.2 | 2.1 | 0.5 | 31.7 | 2.9 | 4.2 | 0.1 |
| n93 | 28.2 | 9.9 | 38.7 | 12.8 | 0.6 | 9.8 | 0.9 | 0.3 | 31.5 | 0.9 | 3.5 | 0.0 |
| n90 | 26.4 | 8.8 | 32.3 | 21.6 | 0.6 | 10.3 | 3.7 | 0.2 | 26.4 | 0.9 | 3.3 | 0.0 |
| n5 | 29.4 | 9.9 | 36.9 | 11.3 | 0.5 | 12.1 | 1.7 | 0.9 | 28.9 | 2.3 | 4.3 | 0.1 |
| n97 | 29.1 | 9.4 | 35.9 | 12.8 | 0.5 | 12.3 | 3.0 | 0.4 | 29.1 | 1.5 | 3.5 | 0.1 |
| n10, origin of the slowest | 34.0 | 8.9 | 37.3 | 17.0 | 0.1 | 2.6 | 4.5 | 0.5 | 27.7 | 3.2 | 5.3 | 0.0 |
| n4, origin of the slowest | 32.6 | 10.5 | 36.2 | 15.2 | 0.4 | 5.2 | 2.1 | 0.5 | 31.7 | 2.9 | 4.2 | 0.1 |
| n6, origin of the slowest | 27.8 | 9.8 | 38.0 | 10.1 | 1.8 | 12.5 | 2.4 | 0.8 | 28.3 | 1.9 | 2.9 | 0.0 |

In all, each second: {'disk_read_kb': 101140, 'disk_written_kb': 47616, 'links_pings_total{lane="query"}': 1266, 'links_sent_bytes_total{lane="query"}': 95686874, 'links_sent_frames_total{lane="query"}': 122063, 'paths_checks_total': 28999, 'paths_dropped_total': 6173, 'paths_frames_total': 5924, 'paths_mappings_total': 339, 'paths_probes_total': 68615, 'paths_starts_total': 27824, 'paths_visits_total': 3359, 'query_cache_hits_total': 1257360, 'query_cache_misses_total': 89617, 'query_refusals_total{reason="backlog"}': 9, 'query_refusals_total{reason="origin_full"}': 5, 'query_refusals_total{reason="unstarted"}': 1} 


## Turn 3, 9d254e64: warm-up, from 6 of 6 drivers

{'busy busy': 16639, 'complete': 5026, 'incomplete deadline': 25} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 21690 | inf | inf | inf | inf |
| complete | 5026 | 1.43 | 5.43 | 9.64 | 10.1 |
| from 0 rows, no loop | 2077 | 1.07 | 3.97 | 9.56 | 10 |
| from 0 rows, a loop | 467 | 1.03 | 5.34 | 9.79 | 10.1 |
| from 1,000 rows, no loop | 567 | 1.55 | 4.74 | 9.83 | 10 |
| from 1,000 rows, a loop | 1144 | 1.55 | 4.52 | 9.17 | 9.99 |
| from 5,000 rows, no loop | 11 | 1.2 | 6.04 | 6.7 | 6.7 |
| from 5,000 rows, a loop | 593 | 2.43 | 6.89 | 9.51 | 10 |
| from 20,000 rows, a loop | 167 | 4.59 | 8.8 | 10 | 10.1 |

Misses that were not refused: median 1,591 rows; most 13,847

The slowest 1% of the complete: median 1,040 rows; 24 of 51 met a loop; origins {'n40': 4, 'n45': 3, 'n32': 2, 'n11': 2, 'n18': 2, 'n20': 2}

The machines, in 180 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 35.9 | 4.9 | 13.7 | 2.7 | 0.2 | 42.6 | 8.6 | 0.5 | 24.6 | 1.2 | 3.0 | 2.0 |
| the busiest tenth | 56.7 | 9.5 | 17.9 | 7.5 | 0.1 | 8.3 | 10.5 | 0.9 | 34.6 | 1.6 | 4.2 | 13.3 |
| n5 | 58.3 | 10.6 | 21.0 | 10.1 | 0.0 | 0.0 | 9.8 | 0.9 | 37.5 | 1.5 | 5.9 | 12.2 |
| n4 | 59.1 | 11.0 | 19.8 | 10.1 | 0.0 | 0.0 | 11.1 | 1.3 | 38.0 | 1.6 | 4.7 | 12.2 |
| n6 | 65.7 | 10.2 | 15.2 | 8.8 | 0.2 | 0.0 | 9.6 | 1.2 | 40.6 | 1.3 | 4.2 | 18.1 |
| n99 | 63.9 | 11.1 | 16.2 | 8.7 | 0.0 | 0.0 | 8.6 | 0.8 | 42.1 | 0.9 | 2.4 | 19.5 |
| n97 | 68.1 | 10.5 | 13.9 | 7.3 | 0.1 | 0.0 | 8.5 | 0.9 | 41.0 | 1.2 | 2.3 | 24.0 |
| n9 | 64.3 | 11.6 | 15.7 | 8.0 | 0.2 | 0.3 | 10.2 | 1.9 | 30.3 | 1.6 | 4.7 | 26.3 |
| n10, origin of the slowest | 43.8 | 8.0 | 19.9 | 4.8 | 0.3 | 23.3 | 13.1 | 0.6 | 29.5 | 2.6 | 4.3 | 0.1 |
| n13, origin of the slowest | 38.5 | 7.5 | 19.7 | 3.0 | 0.2 | 31.0 | 10.6 | 0.5 | 28.4 | 1.5 | 3.7 | 0.0 |
| n1, origin of the slowest | 32.1 | 5.9 | 6.2 | 0.5 | 0.4 | 55.0 | 2.0 | 0.8 | 18.6 | 0.4 | 1.0 | 14.4 |

In all, each second: {'confirm_changed_total': 28, 'confirm_misses_total': 1160, 'confirm_same_total': 31978, 'disk_read_kb': 117654, 'disk_written_kb': 170357, 'links_pings_total{lane="query"}': 1686, 'links_sent_bytes_total{lane="query"}': 16572416, 'links_sent_frames_total{lane="query"}': 26731, 'paths_checks_total': 2505, 'paths_dropped_total': 45850, 'paths_frames_total': 5631, 'paths_mappings_total': 217, 'paths_probes_total': 569589, 'paths_starts_total': 1944, 'paths_visits_total': 3333, 'query_cache_hits_total': 39721, 'query_cache_misses_total': 78493, 'query_refusals_total{reason="backlog"}': 63, 'query_refusals_total{reason="keeper_full"}': 5, 'query_refusals_total{reason="late"}': 7, 'query_refusals_total{reason="misjudged"}': 1, 'query_refusals_total{reason="origin_full"}': 14} 

## Turn 3, 9d254e64: new-100, from 6 of 6 drivers

{'busy busy': 1961, 'complete': 1109} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 3070 | inf | inf | inf | inf |
| complete | 1109 | 1.53 | 4.54 | 8.47 | 9.79 |
| from 0 rows, no loop | 431 | 0.909 | 2.81 | 4.58 | 8.32 |
| from 0 rows, a loop | 91 | 0.962 | 3.06 | 5.91 | 5.91 |
| from 1,000 rows, no loop | 118 | 1.44 | 3.95 | 6.52 | 9.14 |
| from 1,000 rows, a loop | 240 | 1.55 | 4.07 | 7.48 | 8.91 |
| from 5,000 rows, no loop | 2 | 1.85 | 4.71 | 4.71 | 4.71 |
| from 5,000 rows, a loop | 177 | 3.24 | 6.21 | 9.45 | 9.59 |
| from 20,000 rows, a loop | 50 | 4.91 | 8.47 | 9.79 | 9.79 |

The slowest 1% of the complete: median 20,674 rows; 11 of 12 met a loop; origins {'n12': 2, 'n4': 2, 'n2': 1, 'n3': 1, 'n64': 1, 'n7': 1}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 28.5 | 4.4 | 14.1 | 2.4 | 0.2 | 50.5 | 3.6 | 0.4 | 23.8 | 1.0 | 2.5 | 1.1 |
| the busiest tenth | 47.3 | 8.6 | 21.3 | 7.2 | 0.2 | 15.4 | 5.8 | 0.7 | 33.4 | 1.4 | 3.6 | 10.2 |
| n5 | 62.7 | 7.9 | 19.8 | 9.7 | 0.0 | 0.0 | 4.0 | 1.4 | 28.6 | 1.4 | 6.0 | 28.3 |
| n4 | 57.3 | 9.3 | 21.8 | 11.6 | 0.0 | 0.0 | 7.4 | 1.2 | 36.5 | 1.9 | 4.2 | 14.4 |
| n97 | 57.1 | 12.6 | 21.6 | 8.5 | 0.1 | 0.0 | 4.6 | 0.6 | 41.3 | 0.8 | 2.3 | 19.4 |
| n6 | 59.9 | 11.3 | 18.7 | 9.8 | 0.3 | 0.0 | 5.8 | 1.3 | 41.4 | 1.2 | 3.8 | 17.3 |
| n99 | 62.2 | 12.5 | 17.7 | 7.6 | 0.1 | 0.0 | 4.9 | 0.5 | 44.1 | 0.7 | 1.8 | 22.1 |
| n7 | 34.1 | 8.0 | 24.3 | 5.7 | 0.2 | 27.6 | 6.0 | 0.6 | 30.9 | 1.6 | 2.2 | 0.1 |
| n7, origin of the slowest | 34.1 | 8.0 | 24.3 | 5.7 | 0.2 | 27.6 | 6.0 | 0.6 | 30.9 | 1.6 | 2.2 | 0.1 |
| n12, origin of the slowest | 30.0 | 5.2 | 16.3 | 0.6 | 0.2 | 47.8 | 3.9 | 0.3 | 27.6 | 1.0 | 1.8 | 0.1 |
| n4, origin of the slowest | 57.3 | 9.3 | 21.8 | 11.6 | 0.0 | 0.0 | 7.4 | 1.2 | 36.5 | 1.9 | 4.2 | 14.4 |

In all, each second: {'disk_read_kb': 182565, 'disk_written_kb': 86097, 'links_pings_total{lane="query"}': 876, 'links_sent_bytes_total{lane="query"}': 22173939, 'links_sent_frames_total{lane="query"}': 29195, 'paths_checks_total': 3727, 'paths_dropped_total': 38829, 'paths_frames_total': 5798, 'paths_mappings_total': 133, 'paths_probes_total': 666544, 'paths_starts_total': 3142, 'paths_visits_total': 2719, 'query_cache_hits_total': 97247, 'query_cache_misses_total': 101859, 'query_refusals_total{reason="backlog"}': 56, 'query_refusals_total{reason="keeper_full"}': 8} 

## Turn 3, 9d254e64: new-200, from 6 of 6 drivers

{'busy busy': 4336, 'complete': 1731} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6067 | inf | inf | inf | inf |
| complete | 1731 | 0.896 | 2.7 | 6.76 | 9.31 |
| from 0 rows, no loop | 674 | 0.745 | 1.74 | 2.87 | 4.74 |
| from 0 rows, a loop | 159 | 0.833 | 2.18 | 4.54 | 5.34 |
| from 1,000 rows, no loop | 200 | 0.881 | 2.37 | 4.6 | 5.2 |
| from 1,000 rows, a loop | 363 | 0.872 | 2.68 | 4.94 | 7.48 |
| from 5,000 rows, no loop | 3 | 0.778 | 2.16 | 2.16 | 2.16 |
| from 5,000 rows, a loop | 240 | 1.32 | 4.76 | 7.06 | 8.82 |
| from 20,000 rows, a loop | 91 | 2.08 | 6.83 | 9.31 | 9.31 |
| from 100,000 rows, a loop | 1 | 4.18 | 4.18 | 4.18 | 4.18 |

The slowest 1% of the complete: median 20,548 rows; 18 of 18 met a loop; origins {'n24': 2, 'n10': 2, 'n40': 1, 'n91': 1, 'n52': 1, 'n70': 1}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 28.3 | 4.7 | 15.5 | 2.4 | 0.2 | 48.9 | 3.4 | 0.4 | 24.3 | 1.2 | 2.4 | 0.8 |
| the busiest tenth | 40.8 | 10.1 | 22.0 | 6.8 | 0.3 | 20.0 | 5.2 | 0.7 | 32.2 | 1.7 | 3.1 | 7.2 |
| n5 | 55.5 | 10.9 | 23.0 | 10.4 | 0.2 | 0.0 | 4.5 | 1.8 | 31.3 | 2.1 | 3.3 | 22.7 |
| n4 | 56.5 | 9.3 | 22.7 | 11.4 | 0.0 | 0.0 | 5.6 | 1.6 | 38.9 | 2.0 | 4.7 | 12.2 |
| n99 | 48.6 | 19.2 | 20.9 | 7.9 | 0.4 | 2.9 | 5.0 | 0.5 | 39.4 | 0.9 | 1.9 | 19.6 |
| n97 | 41.5 | 13.2 | 18.8 | 4.8 | 0.5 | 21.1 | 4.4 | 0.4 | 36.5 | 0.8 | 2.2 | 9.9 |
| n37 | 37.9 | 5.8 | 25.3 | 5.7 | 0.1 | 25.2 | 7.8 | 0.4 | 27.0 | 2.4 | 4.7 | 0.1 |
| n6 | 35.5 | 13.7 | 18.5 | 3.7 | 0.4 | 28.1 | 3.4 | 1.4 | 32.2 | 1.4 | 2.8 | 7.1 |
| n1, origin of the slowest | 11.9 | 3.4 | 9.5 | 4.2 | 0.1 | 70.9 | 0.6 | 0.4 | 12.9 | 0.4 | 0.7 | 0.0 |
| n14, origin of the slowest | 29.6 | 5.9 | 18.4 | 7.1 | 0.4 | 38.7 | 2.5 | 0.3 | 28.1 | 1.3 | 2.5 | 0.1 |
| n24, origin of the slowest | 30.4 | 5.3 | 16.8 | 0.7 | 0.1 | 46.6 | 3.3 | 0.5 | 27.0 | 1.3 | 2.9 | 0.0 |

In all, each second: {'disk_read_kb': 227806, 'disk_written_kb': 74686, 'links_pings_total{lane="query"}': 743, 'links_sent_bytes_total{lane="query"}': 27085359, 'links_sent_frames_total{lane="query"}': 38257, 'paths_checks_total': 5492, 'paths_dropped_total': 34039, 'paths_frames_total': 5952, 'paths_mappings_total': 112, 'paths_probes_total': 681508, 'paths_starts_total': 5133, 'paths_visits_total': 3466, 'query_cache_hits_total': 163644, 'query_cache_misses_total': 95319, 'query_refusals_total{reason="backlog"}': 122, 'query_refusals_total{reason="keeper_full"}': 11, 'query_refusals_total{reason="misjudged"}': 1} 

## Turn 3, 9d254e64: kept-200, from 6 of 6 drivers

{'complete': 3888, 'busy busy': 2077} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5965 | 1.52 | inf | inf | inf |
| complete | 3888 | 0.772 | 2.58 | 8.32 | 10 |
| from 0 rows, no loop | 1501 | 0.585 | 2.19 | 5.93 | 9.62 |
| from 0 rows, a loop | 358 | 0.786 | 2.39 | 7.36 | 9.41 |
| from 1,000 rows, no loop | 418 | 0.772 | 2.21 | 9.39 | 9.95 |
| from 1,000 rows, a loop | 938 | 0.746 | 2.35 | 8.6 | 9.98 |
| from 5,000 rows, no loop | 10 | 1.04 | 2.08 | 3.23 | 3.23 |
| from 5,000 rows, a loop | 493 | 1.04 | 2.74 | 9.17 | 10 |
| from 20,000 rows, a loop | 165 | 1.86 | 4.73 | 8.75 | 9.92 |
| from 100,000 rows, a loop | 5 | 4.05 | 9.91 | 9.91 | 9.91 |

The slowest 1% of the complete: median 2,491 rows; 26 of 39 met a loop; origins {'n31': 3, 'n13': 3, 'n10': 3, 'n61': 3, 'n37': 2, 'n27': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 32.2 | 5.5 | 19.7 | 3.4 | 0.2 | 38.9 | 5.1 | 0.5 | 26.5 | 1.5 | 2.7 | 0.3 |
| the busiest tenth | 41.3 | 9.3 | 28.2 | 10.0 | 0.2 | 11.0 | 7.0 | 0.8 | 31.6 | 2.4 | 4.1 | 2.7 |
| n5 | 48.3 | 15.0 | 24.6 | 11.8 | 0.3 | 0.0 | 5.1 | 1.5 | 32.4 | 2.3 | 5.9 | 14.3 |
| n4 | 52.2 | 9.9 | 25.2 | 12.7 | 0.0 | 0.0 | 5.2 | 1.2 | 36.5 | 1.9 | 3.9 | 12.0 |
| n13 | 41.8 | 9.3 | 28.6 | 10.2 | 0.1 | 9.8 | 6.5 | 1.1 | 35.3 | 2.6 | 3.4 | 0.1 |
| n93 | 41.0 | 10.0 | 27.5 | 10.7 | 0.8 | 9.9 | 9.1 | 0.3 | 35.7 | 1.6 | 3.4 | 0.1 |
| n37 | 40.2 | 7.0 | 30.0 | 11.2 | 0.0 | 11.6 | 9.3 | 0.4 | 25.0 | 4.2 | 5.5 | 0.1 |
| n25 | 39.2 | 8.6 | 29.8 | 8.8 | 0.1 | 13.6 | 6.7 | 0.9 | 31.2 | 2.4 | 3.9 | 0.0 |
| n43, origin of the slowest | 31.0 | 5.9 | 29.3 | 6.0 | 0.2 | 27.5 | 3.8 | 0.5 | 25.6 | 1.8 | 3.5 | 0.1 |
| n5, origin of the slowest | 48.3 | 15.0 | 24.6 | 11.8 | 0.3 | 0.0 | 5.1 | 1.5 | 32.4 | 2.3 | 5.9 | 14.3 |
| n81, origin of the slowest | 30.1 | 5.3 | 23.0 | 2.2 | 0.2 | 39.2 | 6.7 | 0.4 | 23.9 | 1.3 | 1.9 | 0.0 |

In all, each second: {'confirm_changed_total': 83, 'confirm_misses_total': 11481, 'confirm_same_total': 202132, 'disk_read_kb': 67807, 'disk_written_kb': 32354, 'links_pings_total{lane="query"}': 1060, 'links_sent_bytes_total{lane="query"}': 40267388, 'links_sent_frames_total{lane="query"}': 58649, 'paths_checks_total': 8418, 'paths_dropped_total': 25207, 'paths_frames_total': 6588, 'paths_mappings_total': 122, 'paths_probes_total': 563395, 'paths_starts_total': 7561, 'paths_visits_total': 4640, 'query_cache_hits_total': 257603, 'query_cache_misses_total': 170405, 'query_refusals_total{reason="backlog"}': 58, 'query_refusals_total{reason="late"}': 2, 'query_refusals_total{reason="origin_full"}': 3} 

## Turn 3, 9d254e64: beside-night, from 6 of 6 drivers

{'complete': 5665, 'busy busy': 280, 'incomplete deadline': 2} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5947 | 0.673 | 2.32 | inf | inf |
| complete | 5665 | 0.65 | 1.62 | 5.41 | 10.5 |
| from 0 rows, no loop | 2201 | 0.508 | 1.06 | 2.63 | 9.85 |
| from 0 rows, a loop | 473 | 0.564 | 1.16 | 3.7 | 7.17 |
| from 1,000 rows, no loop | 568 | 0.658 | 1.68 | 3.44 | 7.31 |
| from 1,000 rows, a loop | 1322 | 0.69 | 1.45 | 3.66 | 8.25 |
| from 5,000 rows, no loop | 18 | 0.839 | 1.62 | 2.2 | 2.2 |
| from 5,000 rows, a loop | 787 | 0.942 | 2.81 | 6.81 | 9 |
| from 20,000 rows, a loop | 287 | 1.24 | 4.78 | 9.55 | 10.5 |
| from 100,000 rows, a loop | 9 | 4.54 | 5.08 | 5.08 | 5.08 |

Misses that were not refused: median 155,709 rows; most 237,970

The slowest 1% of the complete: median 14,704 rows; 51 of 57 met a loop; origins {'n4': 9, 'n0': 7, 'n2': 3, 'n14': 3, 'n24': 3, 'n78': 2}

The machines, in 120 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 38.7 | 9.2 | 20.2 | 7.2 | 0.3 | 24.4 | 4.4 | 1.6 | 36.7 | 0.7 | 2.8 | 0.2 |
| the busiest tenth | 51.1 | 13.3 | 22.8 | 12.4 | 0.3 | 0.1 | 5.8 | 1.5 | 50.2 | 0.9 | 3.5 | 1.4 |
| n5 | 48.4 | 11.8 | 26.1 | 13.7 | 0.1 | 0.0 | 4.2 | 1.5 | 47.7 | 1.2 | 4.3 | 0.1 |
| n4 | 51.7 | 15.6 | 21.4 | 11.2 | 0.1 | 0.0 | 6.0 | 1.5 | 40.0 | 1.0 | 4.4 | 13.5 |
| n99 | 52.8 | 14.0 | 20.8 | 12.2 | 0.1 | 0.0 | 4.7 | 1.1 | 57.3 | 0.5 | 2.3 | 0.0 |
| n10 | 49.3 | 12.1 | 24.7 | 13.5 | 0.3 | 0.1 | 6.8 | 1.7 | 46.1 | 1.6 | 3.8 | 0.1 |
| n37 | 51.8 | 11.1 | 24.5 | 12.5 | 0.1 | 0.1 | 9.0 | 1.4 | 44.3 | 1.2 | 5.1 | 0.1 |
| n6 | 50.7 | 13.0 | 22.9 | 12.6 | 0.7 | 0.1 | 4.4 | 1.6 | 53.0 | 0.7 | 2.9 | 0.1 |
| n4, origin of the slowest | 51.7 | 15.6 | 21.4 | 11.2 | 0.1 | 0.0 | 6.0 | 1.5 | 40.0 | 1.0 | 4.4 | 13.5 |
| n0, origin of the slowest | 28.4 | 7.8 | 10.2 | 2.6 | 0.1 | 51.0 | 0.7 | 2.1 | 31.6 | 0.4 | 1.0 | 0.0 |
| n30, origin of the slowest | 28.4 | 6.1 | 18.3 | 3.6 | 0.1 | 43.5 | 4.5 | 1.4 | 24.0 | 0.7 | 2.6 | 0.1 |

In all, each second: {'disk_read_kb': 101945, 'disk_written_kb': 262246, 'links_pings_total{lane="query"}': 964, 'links_sent_bytes_total{lane="query"}': 140160942, 'links_sent_frames_total{lane="query"}': 28782, 'paths_checks_total': 40426, 'paths_dropped_total': 528, 'paths_frames_total': 594, 'paths_mappings_total': 20, 'paths_probes_total': 4191, 'paths_starts_total': 34417, 'paths_visits_total': 283, 'query_cache_hits_total': 1151298, 'query_cache_misses_total': 1087241, 'query_refusals_total{reason="backlog"}': 2, 'query_refusals_total{reason="keeper_full"}': 1} 

## Turn 3, 9d254e64: night, from 6 of 6 drivers

{'complete': 100} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 100 | 174 | 193 | 206 | 227 |
| complete | 100 | 174 | 193 | 206 | 227 |
| from 100,000 rows, a loop | 100 | 174 | 193 | 206 | 227 |

The slowest 1% of the complete: median 1,698,279 rows; 1 of 1 met a loop; origins {'n93': 1}

The machines, in 193 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 30.8 | 6.7 | 15.7 | 5.3 | 0.2 | 41.2 | 3.5 | 1.2 | 27.1 | 0.8 | 0.7 | 0.2 |
| the busiest tenth | 49.5 | 12.1 | 20.6 | 10.6 | 0.4 | 6.9 | 4.4 | 1.4 | 49.8 | 0.8 | 0.8 | 0.9 |
| n4 | 53.7 | 15.5 | 20.2 | 10.3 | 0.1 | 0.0 | 4.2 | 1.3 | 51.1 | 0.7 | 0.7 | 8.2 |
| n93 | 53.1 | 13.9 | 21.3 | 10.6 | 0.6 | 0.4 | 5.2 | 1.4 | 56.4 | 0.5 | 0.9 | 0.2 |
| n99 | 54.2 | 13.3 | 20.9 | 11.0 | 0.1 | 0.6 | 3.5 | 1.3 | 59.7 | 0.4 | 0.7 | 0.1 |
| n96 | 52.6 | 12.8 | 20.3 | 11.8 | 0.5 | 2.0 | 4.0 | 1.4 | 56.3 | 0.5 | 0.8 | 0.1 |
| n10 | 49.8 | 11.3 | 22.5 | 11.4 | 0.5 | 4.6 | 4.6 | 1.5 | 49.8 | 1.1 | 0.9 | 0.1 |
| n90 | 50.0 | 12.2 | 20.9 | 10.3 | 0.4 | 6.2 | 5.0 | 1.5 | 51.4 | 0.5 | 0.9 | 0.2 |
| n93, origin of the slowest | 53.1 | 13.9 | 21.3 | 10.6 | 0.6 | 0.4 | 5.2 | 1.4 | 56.4 | 0.5 | 0.9 | 0.2 |
| n96, origin of the slowest | 52.6 | 12.8 | 20.3 | 11.8 | 0.5 | 2.0 | 4.0 | 1.4 | 56.3 | 0.5 | 0.8 | 0.1 |
| n99, origin of the slowest | 54.2 | 13.3 | 20.9 | 11.0 | 0.1 | 0.6 | 3.5 | 1.3 | 59.7 | 0.4 | 0.7 | 0.1 |

In all, each second: {'disk_read_kb': 84217, 'disk_written_kb': 233464, 'links_pings_total{lane="query"}': 605, 'links_sent_bytes_total{lane="query"}': 103373128, 'links_sent_frames_total{lane="query"}': 19404, 'paths_checks_total': 30039, 'paths_dropped_total': 369, 'paths_frames_total': 458, 'paths_mappings_total': 12, 'paths_probes_total': 4087, 'paths_starts_total': 26922, 'paths_visits_total': 179, 'query_cache_hits_total': 866368, 'query_cache_misses_total': 799338, 'query_refusals_total{reason="backlog"}': 1} 

## Turn 3, 9d254e64: after-fresh-200, from 6 of 6 drivers

{'complete': 5959, 'busy busy': 70} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6029 | 0.839 | 1.76 | inf | inf |
| complete | 5959 | 0.833 | 1.7 | 3.58 | 8.71 |
| from 0 rows, no loop | 2274 | 0.669 | 1.4 | 3.05 | 4.47 |
| from 0 rows, a loop | 550 | 0.72 | 1.44 | 2.8 | 4.86 |
| from 1,000 rows, no loop | 634 | 0.839 | 1.65 | 3.17 | 3.85 |
| from 1,000 rows, a loop | 1392 | 0.884 | 1.67 | 3.39 | 5.45 |
| from 5,000 rows, no loop | 13 | 0.898 | 1.18 | 1.92 | 1.92 |
| from 5,000 rows, a loop | 798 | 1.08 | 2.04 | 4.1 | 6.32 |
| from 20,000 rows, a loop | 286 | 1.51 | 2.5 | 4.85 | 8.71 |
| from 100,000 rows, a loop | 12 | 3.22 | 4.8 | 5.63 | 5.63 |

The slowest 1% of the complete: median 5,970 rows; 47 of 60 met a loop; origins {'n4': 18, 'n10': 18, 'n15': 8, 'n8': 6, 'n37': 2, 'n6': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 28.7 | 6.1 | 26.9 | 4.7 | 0.2 | 33.5 | 3.5 | 0.6 | 25.5 | 1.4 | 2.9 | 0.0 |
| the busiest tenth | 32.2 | 8.3 | 33.7 | 15.8 | 0.3 | 9.7 | 4.5 | 0.7 | 27.1 | 2.5 | 4.5 | 0.0 |
| n10 | 34.2 | 8.1 | 38.4 | 16.6 | 0.0 | 2.6 | 4.2 | 0.6 | 28.0 | 3.8 | 4.0 | 0.0 |
| n4 | 35.6 | 9.3 | 35.8 | 14.6 | 0.1 | 4.6 | 5.0 | 1.2 | 29.0 | 3.3 | 5.0 | 0.0 |
| n8 | 32.4 | 8.2 | 38.0 | 14.4 | 0.0 | 6.9 | 5.8 | 0.5 | 25.0 | 3.6 | 4.2 | 0.0 |
| n7 | 25.0 | 9.7 | 29.7 | 24.7 | 1.0 | 9.8 | 3.5 | 0.6 | 24.5 | 1.7 | 3.7 | 0.1 |
| n13 | 32.2 | 8.7 | 37.0 | 11.7 | 0.1 | 10.3 | 3.2 | 0.6 | 28.9 | 3.0 | 3.6 | 0.0 |
| n6 | 33.1 | 8.8 | 34.8 | 10.5 | 0.7 | 12.0 | 3.4 | 1.1 | 31.0 | 1.7 | 3.7 | 0.1 |
| n10, origin of the slowest | 34.2 | 8.1 | 38.4 | 16.6 | 0.0 | 2.6 | 4.2 | 0.6 | 28.0 | 3.8 | 4.0 | 0.0 |
| n4, origin of the slowest | 35.6 | 9.3 | 35.8 | 14.6 | 0.1 | 4.6 | 5.0 | 1.2 | 29.0 | 3.3 | 5.0 | 0.0 |
| n15, origin of the slowest | 37.8 | 7.7 | 31.3 | 10.9 | 0.1 | 12.1 | 4.3 | 0.6 | 31.3 | 2.4 | 5.7 | 0.0 |

In all, each second: {'disk_read_kb': 113274, 'disk_written_kb': 26239, 'links_pings_total{lane="query"}': 1025, 'links_sent_bytes_total{lane="query"}': 76370792, 'links_sent_frames_total{lane="query"}': 107907, 'paths_checks_total': 21029, 'paths_dropped_total': 14016, 'paths_frames_total': 5078, 'paths_mappings_total': 37, 'paths_probes_total': 429768, 'paths_starts_total': 19602, 'paths_visits_total': 1979, 'query_cache_hits_total': 865526, 'query_cache_misses_total': 132132, 'query_refusals_total{reason="origin_full"}': 2} 

## Turn 3, 9d254e64: after-kept-200, from 6 of 6 drivers

{'complete': 6034, 'busy busy': 4} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6038 | 0.639 | 1.59 | 3.18 | inf |
| complete | 6034 | 0.639 | 1.59 | 3.12 | 9.27 |
| from 0 rows, no loop | 2314 | 0.505 | 1.23 | 2.37 | 3.95 |
| from 0 rows, a loop | 544 | 0.559 | 1.33 | 2.43 | 4.31 |
| from 1,000 rows, no loop | 643 | 0.628 | 1.49 | 3 | 5 |
| from 1,000 rows, a loop | 1440 | 0.681 | 1.5 | 2.76 | 3.99 |
| from 5,000 rows, no loop | 16 | 0.432 | 1.54 | 1.92 | 1.92 |
| from 5,000 rows, a loop | 794 | 0.927 | 1.9 | 3.35 | 5.86 |
| from 20,000 rows, a loop | 270 | 1.56 | 2.72 | 4.19 | 5.27 |
| from 100,000 rows, a loop | 13 | 4.81 | 8.96 | 9.27 | 9.27 |

The slowest 1% of the complete: median 8,758 rows; 48 of 61 met a loop; origins {'n17': 11, 'n10': 7, 'n7': 4, 'n72': 2, 'n26': 2, 'n8': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 29.6 | 6.0 | 22.2 | 3.8 | 0.5 | 37.9 | 2.9 | 0.5 | 26.9 | 1.3 | 2.7 | 0.0 |
| the busiest tenth | 33.3 | 8.4 | 28.8 | 11.8 | 0.6 | 17.1 | 3.7 | 0.7 | 29.1 | 2.4 | 3.8 | 0.1 |
| n7 | 27.0 | 10.0 | 26.7 | 27.3 | 1.0 | 8.0 | 3.2 | 0.8 | 25.1 | 2.4 | 3.0 | 0.1 |
| n10 | 38.8 | 8.7 | 30.1 | 8.8 | 0.4 | 13.2 | 3.5 | 1.2 | 32.7 | 3.5 | 4.0 | 0.0 |
| n72 | 28.4 | 6.9 | 21.5 | 28.5 | 0.4 | 14.3 | 5.2 | 0.3 | 24.3 | 1.4 | 2.5 | 0.0 |
| n5 | 33.8 | 10.5 | 31.5 | 7.3 | 1.1 | 15.8 | 3.4 | 1.1 | 31.4 | 2.4 | 4.0 | 0.1 |
| n31 | 29.0 | 7.1 | 34.9 | 11.6 | 0.1 | 17.3 | 4.0 | 0.2 | 22.8 | 2.4 | 4.6 | 0.1 |
| n4 | 36.1 | 9.7 | 29.1 | 6.1 | 0.8 | 18.3 | 2.9 | 1.6 | 31.8 | 2.4 | 4.9 | 0.1 |
| n17, origin of the slowest | 34.5 | 8.5 | 24.0 | 6.3 | 1.1 | 25.6 | 2.5 | 1.0 | 33.8 | 1.5 | 2.7 | 0.1 |
| n10, origin of the slowest | 38.8 | 8.7 | 30.1 | 8.8 | 0.4 | 13.2 | 3.5 | 1.2 | 32.7 | 3.5 | 4.0 | 0.0 |
| n7, origin of the slowest | 27.0 | 10.0 | 26.7 | 27.3 | 1.0 | 8.0 | 3.2 | 0.8 | 25.1 | 2.4 | 3.0 | 0.1 |

In all, each second: {'confirm_changed_total': 114, 'confirm_misses_total': 4830, 'confirm_same_total': 343679, 'disk_read_kb': 181352, 'disk_written_kb': 24315, 'links_pings_total{lane="query"}': 998, 'links_sent_bytes_total{lane="query"}': 55504560, 'links_sent_frames_total{lane="query"}': 77414, 'paths_checks_total': 13451, 'paths_dropped_total': 22493, 'paths_frames_total': 5046, 'paths_mappings_total': 25, 'paths_probes_total': 510311, 'paths_starts_total': 12587, 'paths_visits_total': 1934, 'query_cache_hits_total': 538312, 'query_cache_misses_total': 92964} 

## Turn 3, 9d254e64: after-fresh-300, from 6 of 6 drivers

{'complete': 8165, 'busy busy': 798, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 8964 | 1.49 | 4.46 | inf | inf |
| complete | 8165 | 1.39 | 2.9 | 4.56 | 8.08 |
| from 0 rows, no loop | 3118 | 1.2 | 2.6 | 3.94 | 6.88 |
| from 0 rows, a loop | 718 | 1.23 | 2.67 | 3.65 | 4.55 |
| from 1,000 rows, no loop | 871 | 1.33 | 2.85 | 4.58 | 5.47 |
| from 1,000 rows, a loop | 1899 | 1.42 | 2.85 | 4.37 | 6.76 |
| from 5,000 rows, no loop | 30 | 1.48 | 2.94 | 3.13 | 3.13 |
| from 5,000 rows, a loop | 1112 | 1.72 | 3.44 | 4.9 | 5.76 |
| from 20,000 rows, a loop | 393 | 2.2 | 3.91 | 5.68 | 6.48 |
| from 100,000 rows, a loop | 24 | 4.75 | 6.53 | 8.08 | 8.08 |

Misses that were not refused: median 1,124,795 rows; most 1,124,795

The slowest 1% of the complete: median 6,528 rows; 59 of 82 met a loop; origins {'n10': 15, 'n4': 12, 'n23': 10, 'n5': 7, 'n17': 4, 'n55': 4}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 28.1 | 6.8 | 34.0 | 7.6 | 0.2 | 23.4 | 2.6 | 0.4 | 26.0 | 1.6 | 3.1 | 0.0 |
| the busiest tenth | 30.7 | 9.0 | 38.7 | 16.9 | 0.3 | 4.4 | 3.3 | 0.8 | 27.8 | 2.4 | 4.1 | 0.1 |
| n13 | 30.8 | 8.1 | 41.1 | 17.5 | 0.0 | 2.5 | 3.0 | 0.7 | 26.3 | 2.9 | 4.4 | 0.1 |
| n4 | 32.6 | 8.9 | 37.9 | 17.6 | 0.2 | 2.9 | 2.4 | 1.4 | 30.4 | 2.5 | 3.6 | 0.1 |
| n6 | 29.5 | 9.6 | 38.8 | 18.2 | 0.9 | 3.0 | 2.6 | 1.2 | 27.1 | 2.3 | 2.2 | 0.0 |
| n10 | 32.2 | 8.6 | 38.5 | 17.7 | 0.0 | 3.1 | 4.0 | 0.7 | 26.5 | 3.5 | 4.5 | 0.0 |
| n5 | 29.6 | 9.4 | 40.3 | 17.3 | 0.1 | 3.3 | 2.3 | 1.2 | 27.8 | 2.5 | 3.8 | 0.0 |
| n23 | 33.4 | 8.2 | 38.3 | 16.4 | 0.0 | 3.7 | 5.1 | 1.1 | 28.0 | 2.2 | 4.1 | 0.1 |
| n10, origin of the slowest | 32.2 | 8.6 | 38.5 | 17.7 | 0.0 | 3.1 | 4.0 | 0.7 | 26.5 | 3.5 | 4.5 | 0.0 |
| n4, origin of the slowest | 32.6 | 8.9 | 37.9 | 17.6 | 0.2 | 2.9 | 2.4 | 1.4 | 30.4 | 2.5 | 3.6 | 0.1 |
| n23, origin of the slowest | 33.4 | 8.2 | 38.3 | 16.4 | 0.0 | 3.7 | 5.1 | 1.1 | 28.0 | 2.2 | 4.1 | 0.1 |

In all, each second: {'disk_read_kb': 73204, 'disk_written_kb': 23750, 'links_pings_total{lane="query"}': 1684, 'links_sent_bytes_total{lane="query"}': 102974369, 'links_sent_frames_total{lane="query"}': 157968, 'paths_checks_total': 28965, 'paths_dropped_total': 23486, 'paths_frames_total': 6667, 'paths_mappings_total': 414, 'paths_probes_total': 316035, 'paths_starts_total': 27116, 'paths_visits_total': 5613, 'query_cache_hits_total': 1246831, 'query_cache_misses_total': 99970, 'query_refusals_total{reason="backlog"}': 11, 'query_refusals_total{reason="keeper_full"}': 5, 'query_refusals_total{reason="origin_full"}': 7, 'query_refusals_total{reason="unstarted"}': 2} 

## Turn 3, 9d254e64: after-kept-300, from 6 of 6 drivers

{'complete': 9020, 'busy busy': 136} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 9156 | 0.833 | 2.03 | inf | inf |
| complete | 9020 | 0.822 | 1.93 | 3.76 | 6.85 |
| from 0 rows, no loop | 3498 | 0.681 | 1.62 | 2.88 | 6.53 |
| from 0 rows, a loop | 765 | 0.695 | 1.57 | 3.47 | 6.38 |
| from 1,000 rows, no loop | 982 | 0.828 | 1.83 | 3.25 | 5.25 |
| from 1,000 rows, a loop | 2099 | 0.824 | 1.83 | 3.27 | 6.59 |
| from 5,000 rows, no loop | 29 | 0.982 | 1.98 | 2.73 | 2.73 |
| from 5,000 rows, a loop | 1221 | 1.17 | 2.29 | 4.32 | 6.85 |
| from 20,000 rows, a loop | 406 | 1.68 | 3.36 | 4.71 | 6.67 |
| from 100,000 rows, a loop | 20 | 4.49 | 6 | 6.4 | 6.4 |

The slowest 1% of the complete: median 8,368 rows; 74 of 91 met a loop; origins {'n10': 26, 'n5': 17, 'n11': 7, 'n26': 3, 'n37': 3, 'n17': 3}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 31.0 | 6.8 | 27.0 | 4.4 | 0.6 | 30.1 | 2.0 | 0.5 | 29.3 | 1.5 | 3.1 | 0.1 |
| the busiest tenth | 35.4 | 9.5 | 32.5 | 11.2 | 1.0 | 10.4 | 2.8 | 0.9 | 31.5 | 3.0 | 4.3 | 0.0 |
| n10 | 38.5 | 8.8 | 32.8 | 14.9 | 0.4 | 4.6 | 2.0 | 1.3 | 33.5 | 3.8 | 4.4 | 0.0 |
| n4 | 37.8 | 9.9 | 31.3 | 12.9 | 0.9 | 7.2 | 3.4 | 1.6 | 33.6 | 3.3 | 3.2 | 0.1 |
| n5 | 33.0 | 10.9 | 35.0 | 12.2 | 1.1 | 7.8 | 3.0 | 0.7 | 29.9 | 2.2 | 6.2 | 0.1 |
| n13 | 36.6 | 8.8 | 33.1 | 11.3 | 0.6 | 9.5 | 2.4 | 0.9 | 33.4 | 3.0 | 3.5 | 0.0 |
| n7 | 32.2 | 10.2 | 34.7 | 12.1 | 1.3 | 9.5 | 3.1 | 0.8 | 29.1 | 2.4 | 4.8 | 0.1 |
| n37 | 37.3 | 8.8 | 30.5 | 12.1 | 0.6 | 10.7 | 3.7 | 0.4 | 30.9 | 3.5 | 4.8 | 0.0 |
| n10, origin of the slowest | 38.5 | 8.8 | 32.8 | 14.9 | 0.4 | 4.6 | 2.0 | 1.3 | 33.5 | 3.8 | 4.4 | 0.0 |
| n5, origin of the slowest | 33.0 | 10.9 | 35.0 | 12.2 | 1.1 | 7.8 | 3.0 | 0.7 | 29.9 | 2.2 | 6.2 | 0.1 |
| n11, origin of the slowest | 35.5 | 9.2 | 30.2 | 7.8 | 0.4 | 17.0 | 2.4 | 0.6 | 32.5 | 2.8 | 4.0 | 0.0 |

In all, each second: {'confirm_changed_total': 167, 'confirm_misses_total': 7560, 'confirm_same_total': 623079, 'disk_read_kb': 210660, 'disk_written_kb': 36152, 'links_pings_total{lane="query"}': 1378, 'links_sent_bytes_total{lane="query"}': 70628826, 'links_sent_frames_total{lane="query"}': 106068, 'paths_checks_total': 16646, 'paths_dropped_total': 33641, 'paths_frames_total': 4379, 'paths_mappings_total': 46, 'paths_probes_total': 437258, 'paths_starts_total': 15887, 'paths_visits_total': 1709, 'query_cache_hits_total': 699470, 'query_cache_misses_total': 86906, 'query_refusals_total{reason="origin_full"}': 4} 


## Turn 4, dbed70e6: warm-up, from 6 of 6 drivers

{'complete': 18797, 'busy busy': 2624, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 21422 | 0.57 | inf | inf | inf |
| complete | 18797 | 0.505 | 1.59 | 7.42 | 10.4 |
| from 0 rows, no loop | 7355 | 0.376 | 1.28 | 7.7 | 10.1 |
| from 0 rows, a loop | 1707 | 0.404 | 1.21 | 8.42 | 9.94 |
| from 1,000 rows, no loop | 1994 | 0.503 | 1.35 | 7.45 | 9.94 |
| from 1,000 rows, a loop | 4303 | 0.517 | 1.33 | 5.21 | 10.1 |
| from 5,000 rows, no loop | 61 | 0.642 | 1.57 | 3.97 | 3.97 |
| from 5,000 rows, a loop | 2533 | 0.786 | 2.03 | 5.42 | 10.3 |
| from 20,000 rows, a loop | 803 | 1.24 | 2.81 | 7.17 | 10.4 |
| from 100,000 rows, a loop | 41 | 3.38 | 6.56 | 9.52 | 9.52 |

Misses that were not refused: median 1,075,065 rows; most 1,075,065

The slowest 1% of the complete: median 724 rows; 80 of 188 met a loop; origins {'n97': 12, 'n1': 8, 'n34': 7, 'n27': 5, 'n31': 5, 'n47': 5}

The machines, in 180 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 29.3 | 4.3 | 17.1 | 3.4 | 0.2 | 45.7 | 10.4 | 0.3 | 16.9 | 1.4 | 3.3 | 0.1 |
| the busiest tenth | 39.5 | 6.8 | 22.9 | 9.2 | 0.2 | 21.4 | 13.8 | 0.5 | 23.6 | 2.3 | 4.5 | 0.1 |
| n8 | 42.4 | 7.7 | 24.2 | 9.6 | 0.2 | 15.8 | 14.9 | 0.6 | 24.5 | 3.0 | 5.4 | 0.1 |
| n7 | 41.9 | 8.0 | 23.7 | 9.1 | 0.2 | 17.1 | 14.8 | 0.6 | 26.4 | 2.1 | 4.1 | 0.1 |
| n10 | 42.3 | 6.7 | 24.2 | 8.1 | 0.1 | 18.6 | 13.2 | 0.5 | 25.2 | 3.2 | 4.8 | 0.1 |
| n90 | 38.9 | 7.4 | 22.2 | 11.5 | 0.2 | 19.9 | 13.8 | 0.3 | 25.8 | 1.3 | 4.0 | 0.1 |
| n96 | 35.1 | 6.6 | 18.5 | 18.5 | 0.3 | 21.0 | 12.7 | 0.4 | 22.9 | 1.3 | 3.5 | 0.1 |
| n13 | 40.1 | 7.0 | 24.4 | 7.2 | 0.1 | 21.2 | 13.2 | 0.4 | 24.9 | 2.4 | 4.3 | 0.1 |
| n10, origin of the slowest | 42.3 | 6.7 | 24.2 | 8.1 | 0.1 | 18.6 | 13.2 | 0.5 | 25.2 | 3.2 | 4.8 | 0.1 |
| n4, origin of the slowest | 38.1 | 6.5 | 23.0 | 6.3 | 0.1 | 26.1 | 12.6 | 0.5 | 23.0 | 2.5 | 4.1 | 0.0 |
| n60, origin of the slowest | 30.1 | 4.1 | 17.7 | 2.3 | 0.2 | 45.7 | 10.6 | 0.4 | 17.1 | 1.3 | 3.8 | 0.1 |

In all, each second: {'confirm_changed_total': 57, 'confirm_misses_total': 1231, 'confirm_same_total': 62725, 'disk_read_kb': 41487, 'disk_written_kb': 13668, 'links_pings_total{lane="query"}': 1272, 'links_sent_bytes_total{lane="query"}': 34301563, 'links_sent_frames_total{lane="query"}': 48238, 'paths_checks_total': 9827, 'paths_dropped_total': 970, 'paths_frames_total': 4762, 'paths_mappings_total': 115, 'paths_probes_total': 79030, 'paths_starts_total': 9278, 'paths_visits_total': 2071, 'query_cache_hits_total': 268740, 'query_cache_misses_total': 180405, 'query_refusals_total{reason="backlog"}': 7, 'query_refusals_total{reason="late"}': 2, 'query_refusals_total{reason="origin_full"}': 4} 

## Turn 4, dbed70e6: new-100, from 6 of 6 drivers

{'complete': 3049} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 3049 | 0.44 | 0.769 | 1.32 | 5.79 |
| complete | 3049 | 0.44 | 0.769 | 1.32 | 5.79 |
| from 0 rows, no loop | 1240 | 0.356 | 0.512 | 0.89 | 1.62 |
| from 0 rows, a loop | 278 | 0.379 | 0.54 | 0.958 | 1.5 |
| from 1,000 rows, no loop | 354 | 0.456 | 0.648 | 1.08 | 1.66 |
| from 1,000 rows, a loop | 571 | 0.484 | 0.708 | 1.05 | 1.44 |
| from 5,000 rows, no loop | 10 | 0.549 | 0.72 | 0.729 | 0.729 |
| from 5,000 rows, a loop | 464 | 0.633 | 0.946 | 1.24 | 1.87 |
| from 20,000 rows, a loop | 126 | 0.91 | 1.47 | 2.64 | 2.69 |
| from 100,000 rows, a loop | 6 | 3.23 | 5.79 | 5.79 | 5.79 |

The slowest 1% of the complete: median 48,864 rows; 29 of 31 met a loop; origins {'n5': 8, 'n25': 2, 'n83': 1, 'n48': 1, 'n28': 1, 'n15': 1}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 17.3 | 3.1 | 15.7 | 2.7 | 0.2 | 60.9 | 3.0 | 0.2 | 12.6 | 1.1 | 2.7 | 0.1 |
| the busiest tenth | 24.0 | 4.9 | 21.7 | 13.0 | 0.3 | 36.1 | 5.1 | 0.4 | 16.8 | 1.8 | 3.8 | 0.0 |
| n23 | 22.4 | 4.5 | 20.6 | 21.8 | 0.3 | 30.4 | 4.5 | 0.3 | 16.0 | 1.7 | 3.5 | 0.0 |
| n5 | 30.3 | 5.7 | 26.0 | 6.7 | 0.2 | 31.1 | 6.9 | 1.0 | 18.5 | 2.6 | 5.4 | 0.1 |
| n72 | 14.4 | 3.6 | 13.6 | 34.3 | 0.7 | 33.4 | 2.8 | 0.2 | 10.2 | 0.9 | 3.1 | 0.0 |
| n31 | 26.6 | 4.5 | 26.6 | 6.2 | 0.1 | 36.0 | 5.9 | 0.2 | 16.0 | 2.7 | 4.7 | 0.1 |
| n8 | 28.4 | 6.2 | 23.9 | 4.4 | 0.5 | 36.6 | 5.9 | 0.6 | 20.0 | 2.0 | 4.8 | 0.0 |
| n90 | 23.5 | 5.4 | 21.5 | 12.3 | 0.4 | 36.9 | 4.6 | 0.3 | 18.8 | 1.3 | 3.0 | 0.1 |
| n5, origin of the slowest | 30.3 | 5.7 | 26.0 | 6.7 | 0.2 | 31.1 | 6.9 | 1.0 | 18.5 | 2.6 | 5.4 | 0.1 |
| n25, origin of the slowest | 27.6 | 4.5 | 24.2 | 3.4 | 0.2 | 40.1 | 7.1 | 0.2 | 16.7 | 2.3 | 4.7 | 0.0 |
| n83, origin of the slowest | 18.8 | 2.6 | 12.6 | 1.6 | 0.2 | 64.2 | 3.7 | 0.2 | 12.6 | 1.4 | 2.4 | 0.1 |

In all, each second: {'disk_read_kb': 26819, 'disk_written_kb': 14430, 'links_pings_total{lane="query"}': 464, 'links_sent_bytes_total{lane="query"}': 33723792, 'links_sent_frames_total{lane="query"}': 43667, 'paths_checks_total': 9777, 'paths_dropped_total': 5523, 'paths_frames_total': 4642, 'paths_mappings_total': 5, 'paths_probes_total': 110242, 'paths_starts_total': 9416, 'paths_visits_total': 608, 'query_cache_hits_total': 348494, 'query_cache_misses_total': 114217} 

## Turn 4, dbed70e6: new-200, from 6 of 6 drivers

{'complete': 6083} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6083 | 0.593 | 1.01 | 1.81 | 5.14 |
| complete | 6083 | 0.593 | 1.01 | 1.81 | 5.14 |
| from 0 rows, no loop | 2379 | 0.473 | 0.773 | 1.22 | 2.07 |
| from 0 rows, a loop | 505 | 0.504 | 0.795 | 1.31 | 2.28 |
| from 1,000 rows, no loop | 726 | 0.612 | 0.909 | 1.47 | 1.8 |
| from 1,000 rows, a loop | 1310 | 0.641 | 0.952 | 1.53 | 2.29 |
| from 5,000 rows, no loop | 21 | 0.713 | 1.01 | 1.23 | 1.23 |
| from 5,000 rows, a loop | 832 | 0.81 | 1.18 | 1.68 | 2.51 |
| from 20,000 rows, a loop | 299 | 1.15 | 1.84 | 3.19 | 3.85 |
| from 100,000 rows, a loop | 11 | 3.46 | 4.7 | 5.14 | 5.14 |

The slowest 1% of the complete: median 61,508 rows; 59 of 61 met a loop; origins {'n5': 14, 'n10': 8, 'n15': 6, 'n11': 4, 'n38': 2, 'n23': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 22.7 | 4.7 | 23.5 | 4.1 | 0.2 | 44.7 | 3.1 | 0.3 | 18.6 | 1.5 | 3.0 | 0.0 |
| the busiest tenth | 27.1 | 6.6 | 27.1 | 20.1 | 0.3 | 18.9 | 4.1 | 0.5 | 21.8 | 2.2 | 4.0 | 0.1 |
| n23 | 26.9 | 6.9 | 25.4 | 29.7 | 0.2 | 10.9 | 4.7 | 0.5 | 19.5 | 2.4 | 5.4 | 0.1 |
| n8 | 32.5 | 8.6 | 32.4 | 13.6 | 0.2 | 12.8 | 5.0 | 0.9 | 25.7 | 3.0 | 4.9 | 0.1 |
| n5 | 32.9 | 7.6 | 33.9 | 12.2 | 0.1 | 13.2 | 4.4 | 0.6 | 24.0 | 3.8 | 6.0 | 0.1 |
| n10 | 35.2 | 7.2 | 31.7 | 9.4 | 0.1 | 16.4 | 5.3 | 0.7 | 27.7 | 2.8 | 4.1 | 0.1 |
| n13 | 31.0 | 7.2 | 34.7 | 8.0 | 0.1 | 18.9 | 3.2 | 0.5 | 27.3 | 2.5 | 3.2 | 0.1 |
| n72 | 21.2 | 5.6 | 20.8 | 31.0 | 0.4 | 21.1 | 4.1 | 0.2 | 17.1 | 1.6 | 2.9 | 0.1 |
| n5, origin of the slowest | 32.9 | 7.6 | 33.9 | 12.2 | 0.1 | 13.2 | 4.4 | 0.6 | 24.0 | 3.8 | 6.0 | 0.1 |
| n10, origin of the slowest | 35.2 | 7.2 | 31.7 | 9.4 | 0.1 | 16.4 | 5.3 | 0.7 | 27.7 | 2.8 | 4.1 | 0.1 |
| n15, origin of the slowest | 31.1 | 6.5 | 27.7 | 5.8 | 0.3 | 28.6 | 5.6 | 0.3 | 21.0 | 3.1 | 5.9 | 0.1 |

In all, each second: {'disk_read_kb': 36487, 'disk_written_kb': 57963, 'links_pings_total{lane="query"}': 667, 'links_sent_bytes_total{lane="query"}': 66989474, 'links_sent_frames_total{lane="query"}': 82934, 'paths_checks_total': 20113, 'paths_dropped_total': 4511, 'paths_frames_total': 4852, 'paths_mappings_total': 21, 'paths_probes_total': 86775, 'paths_starts_total': 19338, 'paths_visits_total': 796, 'query_cache_hits_total': 724541, 'query_cache_misses_total': 225001} 

## Turn 4, dbed70e6: kept-200, from 6 of 6 drivers

{'complete': 5946, 'busy busy': 19} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5965 | 0.598 | 1.49 | 3.85 | inf |
| complete | 5946 | 0.596 | 1.47 | 3.33 | 10.5 |
| from 0 rows, no loop | 2275 | 0.435 | 1.06 | 2.59 | 5.71 |
| from 0 rows, a loop | 522 | 0.449 | 1.21 | 3.47 | 7.64 |
| from 1,000 rows, no loop | 660 | 0.566 | 1.28 | 3.02 | 5.38 |
| from 1,000 rows, a loop | 1373 | 0.618 | 1.43 | 2.8 | 7.13 |
| from 5,000 rows, no loop | 17 | 0.739 | 0.894 | 1.05 | 1.05 |
| from 5,000 rows, a loop | 814 | 0.923 | 1.97 | 4.1 | 5.31 |
| from 20,000 rows, a loop | 274 | 1.33 | 2.47 | 8.13 | 9.36 |
| from 100,000 rows, a loop | 11 | 3.74 | 6.02 | 10.5 | 10.5 |

The slowest 1% of the complete: median 6,542 rows; 48 of 60 met a loop; origins {'n10': 24, 'n5': 19, 'n17': 4, 'n8': 3, 'n25': 2, 'n74': 1}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 24.3 | 4.7 | 22.5 | 4.4 | 0.2 | 44.0 | 4.2 | 0.6 | 18.4 | 1.6 | 2.9 | 0.0 |
| the busiest tenth | 32.9 | 7.3 | 29.0 | 13.7 | 0.2 | 17.0 | 5.4 | 1.5 | 24.1 | 2.8 | 4.2 | 0.0 |
| n8 | 35.6 | 7.9 | 29.6 | 17.5 | 0.1 | 9.3 | 7.2 | 2.4 | 21.9 | 3.8 | 5.8 | 0.0 |
| n5 | 39.1 | 7.2 | 31.2 | 12.6 | 0.0 | 9.9 | 5.4 | 3.3 | 27.5 | 3.5 | 3.9 | 0.1 |
| n23 | 31.4 | 8.4 | 25.1 | 24.0 | 0.2 | 10.9 | 6.9 | 1.9 | 22.1 | 2.4 | 4.6 | 0.0 |
| n10 | 37.7 | 7.5 | 30.7 | 11.7 | 0.1 | 12.3 | 5.8 | 2.0 | 26.5 | 3.8 | 4.7 | 0.1 |
| n13 | 36.0 | 7.3 | 31.5 | 8.3 | 0.1 | 16.7 | 5.1 | 1.8 | 28.3 | 2.6 | 3.4 | 0.1 |
| n37 | 36.0 | 7.4 | 29.6 | 9.0 | 0.1 | 17.9 | 8.5 | 0.6 | 21.9 | 4.0 | 5.7 | 0.0 |
| n10, origin of the slowest | 37.7 | 7.5 | 30.7 | 11.7 | 0.1 | 12.3 | 5.8 | 2.0 | 26.5 | 3.8 | 4.7 | 0.1 |
| n5, origin of the slowest | 39.1 | 7.2 | 31.2 | 12.6 | 0.0 | 9.9 | 5.4 | 3.3 | 27.5 | 3.5 | 3.9 | 0.1 |
| n17, origin of the slowest | 34.0 | 6.5 | 26.3 | 6.1 | 0.2 | 26.8 | 6.8 | 2.3 | 24.2 | 2.0 | 3.7 | 0.1 |

In all, each second: {'confirm_changed_total': 90, 'confirm_misses_total': 2116, 'confirm_same_total': 147058, 'disk_read_kb': 28608, 'disk_written_kb': 14754, 'links_pings_total{lane="query"}': 820, 'links_sent_bytes_total{lane="query"}': 61534024, 'links_sent_frames_total{lane="query"}': 76998, 'paths_checks_total': 18106, 'paths_dropped_total': 4929, 'paths_frames_total': 4555, 'paths_mappings_total': 25, 'paths_probes_total': 83349, 'paths_starts_total': 16601, 'paths_visits_total': 786, 'query_cache_hits_total': 667451, 'query_cache_misses_total': 170966} 

## Turn 4, dbed70e6: beside-night, from 6 of 6 drivers

{'complete': 5946, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 5947 | 0.591 | 1.02 | 1.59 | inf |
| complete | 5946 | 0.591 | 1.02 | 1.59 | 4.59 |
| from 0 rows, no loop | 2309 | 0.467 | 0.722 | 1.08 | 2.15 |
| from 0 rows, a loop | 502 | 0.517 | 0.796 | 1.21 | 1.49 |
| from 1,000 rows, no loop | 593 | 0.625 | 0.91 | 1.3 | 3.15 |
| from 1,000 rows, a loop | 1381 | 0.653 | 0.963 | 1.47 | 1.96 |
| from 5,000 rows, no loop | 22 | 0.76 | 1.17 | 1.69 | 1.69 |
| from 5,000 rows, a loop | 825 | 0.847 | 1.2 | 1.73 | 4.04 |
| from 20,000 rows, a loop | 300 | 1.08 | 1.55 | 2.28 | 2.36 |
| from 100,000 rows, a loop | 14 | 3.14 | 4.49 | 4.59 | 4.59 |

Misses that were not refused: median 1,128,609 rows; most 1,128,609

The slowest 1% of the complete: median 30,069 rows; 56 of 60 met a loop; origins {'n30': 3, 'n5': 3, 'n4': 3, 'n8': 3, 'n17': 2, 'n32': 2}

The machines, in 120 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 37.6 | 8.5 | 19.0 | 6.9 | 0.3 | 27.8 | 3.9 | 1.5 | 35.7 | 0.7 | 2.9 | 0.0 |
| the busiest tenth | 52.3 | 13.5 | 21.7 | 12.0 | 0.5 | 0.1 | 4.9 | 1.3 | 54.3 | 0.8 | 3.3 | 0.1 |
| n5 | 49.7 | 12.5 | 25.4 | 12.3 | 0.1 | 0.0 | 5.4 | 1.0 | 48.8 | 1.2 | 4.5 | 0.1 |
| n99 | 53.3 | 16.0 | 19.8 | 10.8 | 0.1 | 0.0 | 3.3 | 1.5 | 60.6 | 0.5 | 2.3 | 0.0 |
| n23 | 50.0 | 12.5 | 22.1 | 14.8 | 0.6 | 0.1 | 6.1 | 1.2 | 49.1 | 0.9 | 4.1 | 0.1 |
| n10 | 50.5 | 12.1 | 23.7 | 13.0 | 0.5 | 0.1 | 5.5 | 1.4 | 49.1 | 1.4 | 3.9 | 0.1 |
| n90 | 52.7 | 14.6 | 20.9 | 11.1 | 0.6 | 0.1 | 4.9 | 1.9 | 55.5 | 0.6 | 3.2 | 0.1 |
| n8 | 52.5 | 12.7 | 22.1 | 12.0 | 0.6 | 0.1 | 7.2 | 1.4 | 50.0 | 1.2 | 4.3 | 0.1 |
| n30, origin of the slowest | 26.5 | 5.4 | 15.9 | 3.4 | 0.1 | 48.8 | 3.0 | 1.2 | 22.4 | 0.8 | 2.7 | 0.1 |
| n4, origin of the slowest | 48.9 | 12.7 | 20.7 | 11.0 | 0.1 | 6.6 | 3.8 | 1.5 | 51.3 | 0.9 | 2.8 | 0.0 |
| n8, origin of the slowest | 52.5 | 12.7 | 22.1 | 12.0 | 0.6 | 0.1 | 7.2 | 1.4 | 50.0 | 1.2 | 4.3 | 0.1 |

In all, each second: {'disk_read_kb': 63013, 'disk_written_kb': 259104, 'links_pings_total{lane="query"}': 659, 'links_sent_bytes_total{lane="query"}': 146088268, 'links_sent_frames_total{lane="query"}': 22947, 'paths_checks_total': 39338, 'paths_dropped_total': 257, 'paths_frames_total': 378, 'paths_mappings_total': 2, 'paths_probes_total': 3915, 'paths_starts_total': 37401, 'paths_visits_total': 78, 'query_cache_hits_total': 1314564, 'query_cache_misses_total': 1058518} 

## Turn 4, dbed70e6: night, from 6 of 6 drivers

{'complete': 100} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 100 | 155 | 177 | 184 | 194 |
| complete | 100 | 155 | 177 | 184 | 194 |
| from 100,000 rows, a loop | 100 | 155 | 177 | 184 | 194 |

The slowest 1% of the complete: median 1,698,583 rows; 1 of 1 met a loop; origins {'n93': 1}

The machines, in 177 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 31.2 | 6.4 | 15.1 | 5.3 | 0.2 | 41.7 | 3.4 | 1.2 | 26.8 | 0.8 | 0.7 | 0.1 |
| the busiest tenth | 51.1 | 11.9 | 20.4 | 10.9 | 0.4 | 5.3 | 4.2 | 1.4 | 51.1 | 0.8 | 0.9 | 0.1 |
| n5 | 52.2 | 13.1 | 23.5 | 11.1 | 0.1 | 0.1 | 3.8 | 0.9 | 55.2 | 0.8 | 1.0 | 0.1 |
| n93 | 53.9 | 12.8 | 21.1 | 10.5 | 0.8 | 0.8 | 3.7 | 1.5 | 57.3 | 0.5 | 0.9 | 0.1 |
| n10 | 53.1 | 11.6 | 21.7 | 12.1 | 0.5 | 0.8 | 4.6 | 1.4 | 51.5 | 1.3 | 1.0 | 0.1 |
| n8 | 54.6 | 12.1 | 20.7 | 10.5 | 0.6 | 1.5 | 5.6 | 1.4 | 52.9 | 1.1 | 1.0 | 0.1 |
| n90 | 53.6 | 12.1 | 20.8 | 9.9 | 0.5 | 3.1 | 4.5 | 1.9 | 52.2 | 0.7 | 1.0 | 0.1 |
| n96 | 52.6 | 11.9 | 19.6 | 12.0 | 0.5 | 3.5 | 3.6 | 1.5 | 54.0 | 0.5 | 0.8 | 0.1 |
| n93, origin of the slowest | 53.9 | 12.8 | 21.1 | 10.5 | 0.8 | 0.8 | 3.7 | 1.5 | 57.3 | 0.5 | 0.9 | 0.1 |
| n5, origin of the slowest | 52.2 | 13.1 | 23.5 | 11.1 | 0.1 | 0.1 | 3.8 | 0.9 | 55.2 | 0.8 | 1.0 | 0.1 |
| n96, origin of the slowest | 52.6 | 11.9 | 19.6 | 12.0 | 0.5 | 3.5 | 3.6 | 1.5 | 54.0 | 0.5 | 0.8 | 0.1 |

In all, each second: {'disk_read_kb': 59470, 'disk_written_kb': 223241, 'links_pings_total{lane="query"}': 443, 'links_sent_bytes_total{lane="query"}': 108350023, 'links_sent_frames_total{lane="query"}': 16568, 'paths_checks_total': 28362, 'paths_dropped_total': 223, 'paths_frames_total': 344, 'paths_mappings_total': 1, 'paths_probes_total': 3921, 'paths_starts_total': 27482, 'paths_visits_total': 63, 'query_cache_hits_total': 994220, 'query_cache_misses_total': 783807} 

## Turn 4, dbed70e6: after-fresh-200, from 6 of 6 drivers

{'complete': 6014, 'busy busy': 14, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6029 | 0.582 | 1.07 | 2.33 | inf |
| complete | 6014 | 0.581 | 1.06 | 2.05 | 8.1 |
| from 0 rows, no loop | 2289 | 0.451 | 0.845 | 1.49 | 3.94 |
| from 0 rows, a loop | 552 | 0.477 | 0.867 | 1.33 | 1.56 |
| from 1,000 rows, no loop | 641 | 0.559 | 0.961 | 1.69 | 3.47 |
| from 1,000 rows, a loop | 1407 | 0.619 | 1.02 | 1.71 | 3.98 |
| from 5,000 rows, no loop | 13 | 0.638 | 1.05 | 1.35 | 1.35 |
| from 5,000 rows, a loop | 813 | 0.805 | 1.27 | 2.14 | 3.71 |
| from 20,000 rows, a loop | 286 | 1.06 | 1.78 | 4.61 | 8.1 |
| from 100,000 rows, a loop | 13 | 3.05 | 5.4 | 6.16 | 6.16 |

Misses that were not refused: median 1,126,282 rows; most 1,126,282

The slowest 1% of the complete: median 14,619 rows; 50 of 61 met a loop; origins {'n6': 14, 'n37': 12, 'n15': 9, 'n10': 6, 'n31': 5, 'n91': 2}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 19.9 | 4.2 | 22.3 | 3.0 | 0.2 | 50.4 | 2.2 | 0.2 | 16.5 | 1.3 | 3.0 | 0.0 |
| the busiest tenth | 30.5 | 7.3 | 31.1 | 9.4 | 0.3 | 21.5 | 2.9 | 0.5 | 26.0 | 2.6 | 4.3 | 0.0 |
| n10 | 36.0 | 7.4 | 34.9 | 12.5 | 0.1 | 9.3 | 3.2 | 0.6 | 29.1 | 4.3 | 3.7 | 0.1 |
| n8 | 31.3 | 7.7 | 35.7 | 8.7 | 0.1 | 16.5 | 2.5 | 0.7 | 25.6 | 3.8 | 5.1 | 0.0 |
| n4 | 32.7 | 7.5 | 34.5 | 7.7 | 0.1 | 17.7 | 3.1 | 0.5 | 27.7 | 3.0 | 4.2 | 0.0 |
| n5 | 32.1 | 8.9 | 32.2 | 8.7 | 0.3 | 17.8 | 2.8 | 0.6 | 26.8 | 2.2 | 7.3 | 0.1 |
| n37 | 32.6 | 5.7 | 31.8 | 9.3 | 0.1 | 20.5 | 4.8 | 0.2 | 19.9 | 4.0 | 7.0 | 0.0 |
| n95 | 22.3 | 7.3 | 22.4 | 24.3 | 1.2 | 22.6 | 1.7 | 0.1 | 24.1 | 0.8 | 2.3 | 0.1 |
| n6, origin of the slowest | 30.0 | 7.3 | 31.5 | 7.1 | 0.4 | 23.8 | 2.5 | 0.8 | 26.8 | 1.9 | 3.1 | 0.0 |
| n37, origin of the slowest | 32.6 | 5.7 | 31.8 | 9.3 | 0.1 | 20.5 | 4.8 | 0.2 | 19.9 | 4.0 | 7.0 | 0.0 |
| n15, origin of the slowest | 32.5 | 6.2 | 27.3 | 6.8 | 0.2 | 26.9 | 3.0 | 0.7 | 26.8 | 2.2 | 4.8 | 0.0 |

In all, each second: {'disk_read_kb': 73452, 'disk_written_kb': 15683, 'links_pings_total{lane="query"}': 624, 'links_sent_bytes_total{lane="query"}': 69470921, 'links_sent_frames_total{lane="query"}': 77238, 'paths_checks_total': 20871, 'paths_dropped_total': 2765, 'paths_frames_total': 4780, 'paths_mappings_total': 28, 'paths_probes_total': 68106, 'paths_starts_total': 19967, 'paths_visits_total': 1187, 'query_cache_hits_total': 882404, 'query_cache_misses_total': 138798} 

## Turn 4, dbed70e6: after-kept-200, from 6 of 6 drivers

{'complete': 6035, 'busy busy': 2, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 6038 | 0.477 | 0.923 | 1.6 | inf |
| complete | 6035 | 0.477 | 0.922 | 1.58 | 7.68 |
| from 0 rows, no loop | 2315 | 0.362 | 0.652 | 1.03 | 2.66 |
| from 0 rows, a loop | 543 | 0.397 | 0.694 | 1.07 | 1.75 |
| from 1,000 rows, no loop | 643 | 0.49 | 0.81 | 1.28 | 3.26 |
| from 1,000 rows, a loop | 1442 | 0.52 | 0.843 | 1.32 | 3.02 |
| from 5,000 rows, no loop | 16 | 0.619 | 1.05 | 1.06 | 1.06 |
| from 5,000 rows, a loop | 793 | 0.752 | 1.11 | 1.59 | 3.89 |
| from 20,000 rows, a loop | 270 | 1.09 | 1.58 | 2.27 | 4.14 |
| from 100,000 rows, a loop | 13 | 2.57 | 4.91 | 7.68 | 7.68 |

Misses that were not refused: median 1,086,900 rows; most 1,086,900

The slowest 1% of the complete: median 31,246 rows; 55 of 61 met a loop; origins {'n17': 13, 'n8': 6, 'n16': 4, 'n5': 4, 'n4': 4, 'n37': 3}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 20.7 | 4.3 | 21.5 | 2.7 | 0.2 | 50.6 | 2.5 | 0.3 | 17.0 | 1.3 | 2.7 | 0.0 |
| the busiest tenth | 28.7 | 6.9 | 28.4 | 8.2 | 0.2 | 27.6 | 2.8 | 0.5 | 24.2 | 2.4 | 3.8 | 0.0 |
| n10 | 32.9 | 8.4 | 33.3 | 9.6 | 0.1 | 15.6 | 3.0 | 0.5 | 29.0 | 3.2 | 3.5 | 0.0 |
| n8 | 33.3 | 8.0 | 32.4 | 8.2 | 0.1 | 18.0 | 3.1 | 0.8 | 26.7 | 3.7 | 4.5 | 0.0 |
| n95 | 24.7 | 6.9 | 23.5 | 26.1 | 0.5 | 18.3 | 2.6 | 0.3 | 24.8 | 0.6 | 2.7 | 0.1 |
| n5 | 30.0 | 9.0 | 29.8 | 6.8 | 0.2 | 24.2 | 2.3 | 0.7 | 26.6 | 2.4 | 4.6 | 0.0 |
| n4 | 29.8 | 7.3 | 29.5 | 4.8 | 0.2 | 28.5 | 2.1 | 0.8 | 25.9 | 2.3 | 3.9 | 0.0 |
| n37 | 28.2 | 5.5 | 28.3 | 5.5 | 0.2 | 32.3 | 4.4 | 0.3 | 19.5 | 2.5 | 4.9 | 0.0 |
| n17, origin of the slowest | 27.4 | 5.3 | 21.3 | 8.1 | 0.3 | 37.6 | 2.7 | 0.8 | 21.2 | 2.3 | 2.7 | 0.1 |
| n8, origin of the slowest | 33.3 | 8.0 | 32.4 | 8.2 | 0.1 | 18.0 | 3.1 | 0.8 | 26.7 | 3.7 | 4.5 | 0.0 |
| n5, origin of the slowest | 30.0 | 9.0 | 29.8 | 6.8 | 0.2 | 24.2 | 2.3 | 0.7 | 26.6 | 2.4 | 4.6 | 0.0 |

In all, each second: {'confirm_changed_total': 81, 'confirm_misses_total': 738, 'confirm_same_total': 122292, 'disk_read_kb': 48599, 'disk_written_kb': 16254, 'links_pings_total{lane="query"}': 544, 'links_sent_bytes_total{lane="query"}': 61540872, 'links_sent_frames_total{lane="query"}': 75024, 'paths_checks_total': 18659, 'paths_dropped_total': 4253, 'paths_frames_total': 4368, 'paths_mappings_total': 5, 'paths_probes_total': 89620, 'paths_starts_total': 17933, 'paths_visits_total': 514, 'query_cache_hits_total': 750453, 'query_cache_misses_total': 102535} 

## Turn 4, dbed70e6: after-fresh-300, from 6 of 6 drivers

{'complete': 8882, 'busy busy': 81, 'incomplete deadline': 1} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 8964 | 1.01 | 2.25 | 5.78 | inf |
| complete | 8882 | 1 | 2.17 | 4.49 | 8.17 |
| from 0 rows, no loop | 3394 | 0.848 | 1.92 | 3.7 | 5.82 |
| from 0 rows, a loop | 790 | 0.885 | 1.75 | 4.29 | 5.64 |
| from 1,000 rows, no loop | 922 | 0.974 | 1.96 | 4.1 | 5.71 |
| from 1,000 rows, a loop | 2064 | 1.04 | 2.14 | 4.41 | 5.69 |
| from 5,000 rows, no loop | 33 | 1.08 | 1.69 | 4.25 | 4.25 |
| from 5,000 rows, a loop | 1226 | 1.29 | 2.5 | 4.7 | 5.91 |
| from 20,000 rows, a loop | 427 | 1.57 | 2.84 | 5.14 | 5.71 |
| from 100,000 rows, a loop | 26 | 3.78 | 5.91 | 8.17 | 8.17 |

Misses that were not refused: median 1,116,843 rows; most 1,116,843

The slowest 1% of the complete: median 6,529 rows; 70 of 89 met a loop; origins {'n8': 19, 'n10': 15, 'n5': 12, 'n1': 7, 'n13': 5, 'n25': 4}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 23.1 | 5.3 | 29.8 | 4.5 | 0.2 | 37.2 | 1.8 | 0.3 | 20.3 | 1.6 | 3.2 | 0.1 |
| the busiest tenth | 30.7 | 7.6 | 35.9 | 13.2 | 0.2 | 12.5 | 2.2 | 0.6 | 27.5 | 2.8 | 3.7 | 0.0 |
| n4 | 34.5 | 8.0 | 36.9 | 16.3 | 0.0 | 4.3 | 2.6 | 1.2 | 30.8 | 3.3 | 3.2 | 0.0 |
| n10 | 34.1 | 7.2 | 37.6 | 14.7 | 0.0 | 6.2 | 2.1 | 0.9 | 27.6 | 4.3 | 4.5 | 0.0 |
| n8 | 33.9 | 7.1 | 37.4 | 12.8 | 0.0 | 8.7 | 2.9 | 0.9 | 26.5 | 4.1 | 4.8 | 0.0 |
| n5 | 31.0 | 8.3 | 37.0 | 14.6 | 0.2 | 8.9 | 2.0 | 0.7 | 26.6 | 3.6 | 4.4 | 0.0 |
| n13 | 29.8 | 7.1 | 38.8 | 12.2 | 0.0 | 12.1 | 1.4 | 0.4 | 27.1 | 2.8 | 3.8 | 0.0 |
| n7 | 28.8 | 7.5 | 37.1 | 12.0 | 0.1 | 14.4 | 2.4 | 0.7 | 26.9 | 2.3 | 2.7 | 0.1 |
| n8, origin of the slowest | 33.9 | 7.1 | 37.4 | 12.8 | 0.0 | 8.7 | 2.9 | 0.9 | 26.5 | 4.1 | 4.8 | 0.0 |
| n10, origin of the slowest | 34.1 | 7.2 | 37.6 | 14.7 | 0.0 | 6.2 | 2.1 | 0.9 | 27.6 | 4.3 | 4.5 | 0.0 |
| n5, origin of the slowest | 31.0 | 8.3 | 37.0 | 14.6 | 0.2 | 8.9 | 2.0 | 0.7 | 26.6 | 3.6 | 4.4 | 0.0 |

In all, each second: {'disk_read_kb': 46453, 'disk_written_kb': 20246, 'links_pings_total{lane="query"}': 1203, 'links_sent_bytes_total{lane="query"}': 103390660, 'links_sent_frames_total{lane="query"}': 118755, 'paths_checks_total': 31727, 'paths_dropped_total': 3773, 'paths_frames_total': 4843, 'paths_mappings_total': 99, 'paths_probes_total': 73585, 'paths_starts_total': 30065, 'paths_visits_total': 1372, 'query_cache_hits_total': 1388554, 'query_cache_misses_total': 106620, 'query_refusals_total{reason="origin_full"}': 2} 

## Turn 4, dbed70e6: after-kept-300, from 6 of 6 drivers

{'complete': 9109, 'busy busy': 47} 

| requests | count | p50, s | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| all | 9156 | 0.743 | 1.47 | 3.87 | inf |
| complete | 9109 | 0.741 | 1.45 | 3.04 | 6.29 |
| from 0 rows, no loop | 3530 | 0.565 | 1.17 | 2.15 | 5.2 |
| from 0 rows, a loop | 771 | 0.576 | 1.09 | 2.1 | 5.05 |
| from 1,000 rows, no loop | 990 | 0.733 | 1.3 | 3.02 | 5.87 |
| from 1,000 rows, a loop | 2118 | 0.753 | 1.34 | 2.67 | 6.2 |
| from 5,000 rows, no loop | 29 | 0.909 | 1.47 | 1.84 | 1.84 |
| from 5,000 rows, a loop | 1242 | 1.06 | 1.79 | 4.81 | 6.29 |
| from 20,000 rows, a loop | 409 | 1.42 | 2.3 | 3.8 | 5.93 |
| from 100,000 rows, a loop | 20 | 3.18 | 4.13 | 4.79 | 4.79 |

The slowest 1% of the complete: median 6,522 rows; 71 of 92 met a loop; origins {'n10': 57, 'n4': 13, 'n37': 9, 'n26': 3, 'n60': 1, 'n18': 1}

The machines, in 30 s:

| % of cores | node | its system calls | network and the rest | stolen | waiting for disk | idle | compiler | collector | queries | http | writes | store |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean of 100 | 23.8 | 5.6 | 28.5 | 4.7 | 0.2 | 37.3 | 1.7 | 0.3 | 21.2 | 1.5 | 3.2 | 0.1 |
| the busiest tenth | 32.4 | 8.5 | 35.2 | 11.5 | 0.2 | 12.2 | 2.0 | 0.6 | 29.7 | 2.6 | 3.9 | 0.1 |
| n10 | 36.5 | 8.9 | 35.3 | 17.5 | 0.1 | 1.8 | 2.4 | 0.9 | 32.1 | 3.9 | 3.5 | 0.1 |
| n4 | 37.7 | 8.7 | 34.4 | 17.2 | 0.0 | 2.0 | 2.0 | 0.8 | 32.4 | 3.5 | 4.9 | 0.1 |
| n5 | 32.2 | 10.0 | 35.2 | 11.7 | 0.3 | 10.6 | 1.8 | 0.5 | 29.5 | 2.1 | 6.4 | 0.1 |
| n7 | 31.2 | 8.6 | 36.3 | 11.0 | 0.1 | 12.8 | 2.0 | 0.7 | 29.5 | 2.2 | 3.5 | 0.0 |
| n37 | 34.4 | 7.1 | 32.7 | 12.8 | 0.1 | 12.8 | 4.1 | 0.4 | 24.4 | 4.0 | 5.1 | 0.1 |
| n8 | 32.1 | 8.6 | 35.3 | 11.1 | 0.1 | 12.9 | 2.3 | 0.5 | 27.5 | 3.8 | 4.2 | 0.0 |
| n10, origin of the slowest | 36.5 | 8.9 | 35.3 | 17.5 | 0.1 | 1.8 | 2.4 | 0.9 | 32.1 | 3.9 | 3.5 | 0.1 |
| n4, origin of the slowest | 37.7 | 8.7 | 34.4 | 17.2 | 0.0 | 2.0 | 2.0 | 0.8 | 32.4 | 3.5 | 4.9 | 0.1 |
| n37, origin of the slowest | 34.4 | 7.1 | 32.7 | 12.8 | 0.1 | 12.8 | 4.1 | 0.4 | 24.4 | 4.0 | 5.1 | 0.1 |

In all, each second: {'confirm_changed_total': 113, 'confirm_misses_total': 1252, 'confirm_same_total': 202974, 'disk_read_kb': 39535, 'disk_written_kb': 20908, 'links_pings_total{lane="query"}': 891, 'links_sent_bytes_total{lane="query"}': 90540735, 'links_sent_frames_total{lane="query"}': 114452, 'paths_checks_total': 28290, 'paths_dropped_total': 3807, 'paths_frames_total': 4570, 'paths_mappings_total': 56, 'paths_probes_total': 73191, 'paths_starts_total': 27185, 'paths_visits_total': 1042, 'query_cache_hits_total': 1141839, 'query_cache_misses_total': 89722, 'query_refusals_total{reason="origin_full"}': 1} 

