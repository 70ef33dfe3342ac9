# What the fixes of 0.3.0 cost

a82eeb51 and bcbc7313 ran in turn, three times each, on a machine of 32 cores that did nothing else. Neither build was trained. Each run did both of these, side by side:

```sh
taskset -c 0-23 tools/audit-cost FOLDER --cpus 0-19 --facts 2e6 --turns 1 --seconds 15 --warm-up 60 --no-system-calls
taskset -c 26-31 tools/measure-sync FOLDER --rows 1000000 --nights 2
```

| median (range) | a82eeb51 | bcbc7313 |
|---|---|---|
| CPU for a form, with its 2.5 writes, ms | 117 (102 to 120) | 168 (152 to 173) |
| the same without the compiler | 67 (59 to 67) | 97 (88 to 97) |
| the form's median, ms | 23 (20 to 24) | 28 (25 to 29) |
| its p99, ms | 104 (91 to 111) | 124 (111 to 137) |
| frames for an audit | 220 | 346 |
| CPU for a plain audit, ms | 84 (78 to 89) | 118 (117 to 125) |
| first sync of a million lines, s | 14.0 (13.0 to 16.1) | 24.5 (22.7 to 25.2) |
| first night, s | 6.5 (6.4 to 6.9) | 14.8 (13.5 to 15.4) |
| second night, s | 6.0 (6.0 to 6.3) | 9.1 (8.5 to 9.3) |
| longest small write in the first sync, s | 6.4 (6.3 to 7.4) | 11.5 (11.3 to 12.5) |
| the same on a night | 31 to 63 ms | 1.5 to 3.0 s |

Every audit was complete and right. The warm-up was short, so these are not the figures of a warm consortium. Two of the later build's runs waited about 9 s for the host's cores, and the other runs at most 2.2 s.

Nothing was profiled. The extra frames are probably [the witnesses' notes](witnesses.md), and the rest [the gate](one-gate.md). The fixes stay. The promise check was [profiled later](first-seconds.md).
