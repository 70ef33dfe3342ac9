# What the safe defaults cost

The fixes before 8997f7a2 lost 45% of the rate unseen. So the changes between it and 87ecbf0b were timed together: loads as one version, the roll call, first versions, and the standard rules with site certificates and waivers.

## Method

A scaled-down run: 100 peers and 4 million facts on 6 nodes and 12 cores, with 250 writes a second, on loopback. Each run had a new cluster, 35 s of warm-up and 20 s of measurement.
The two commits ran in turn, three times each, on an otherwise idle machine with 32 cores of AMD EPYC. The plain query and the form ran at the same time, on separate cores.

```sh
o="--peers 100 --facts 4e6 --nodes 6 --seed 4177 --stream 31 --writes 250 --warm-up 35 --seconds 20"
tools/bench run $o --standard-rules --cpus 0-11 --port 21000 --rate 40 --warm-up-rate 40 &
taskset -c 16-31 tools/bench run $o --cpus 16-27 --port 22000 --rate 100 --warm-up-rate 100
```

## Results

Every audit was complete and right, and none was refused: 2,007 plain ones and 831 forms in each run. The CPU includes the writes and the JIT compilers.

| | 8997f7a2 | 87ecbf0b |
|---|---|---|
| plain query, CPU ms for each audit | 35.7, 33.9, 33.9 | 33.2, 31.4, 35.5 |
| plain query, p99 ms | 123, 96, 85 | 93, 85, 89 |
| the form, CPU ms for each audit | 172, 135, 119 | 160, 151, 145 |
| the form, p99 ms | 980, 673, 598 | 901, 950, 705 |

The plain query is unchanged. The form's median is 12% dearer, which is inside the older commit's range. That range is wide because its first run waited 6 s for the host's cores, so the 12% is probably real.
It agrees with the counts in `acceptance/costs.txt`, where a large form allocates 10% more for its lookups of `standard`, `site_certificate` and `waiver`. The changes were not timed one by one.

The warm-up is too short for these to be the product's figures. They only compare the two commits.
