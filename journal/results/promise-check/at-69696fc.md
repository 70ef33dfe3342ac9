# The promise check at 69696fc

These are all the runs by a reviewer who wrote none of the system's code, before the fixes for hostile members. "First" and "here" are as in [after-the-fixes.md](after-the-fixes.md).
They ran one at a time, with `--workers 1`, on six cores of a machine whose load average was mostly 20 to 45, and with no trained class data. So they say little about how long things take.

**No run found a lost write, a wrong version or a false row, and no bug is new.**

| check | scenario | seed | broken | cause |
|---|---|---|---|---|
| first | `crash` | 8101 | P49 late_429 ×10 | B109 |
| first | `disk` | 8102 | passed | |
| first | `damage` | 8103 | passed | |
| first | `power` | 8104 | P49 late_429 ×1 | B109 |
| first | `mixed` | 8105 | passed | |
| first | `network` | 8106 | P46 waiting ×2 | B116 |
| first | `large` | 8107 | passed | |
| first | `pause` | 8115 | passed | |
| here | `unconfirmed` | 8108 | passed | |
| here | `move` | 8109 | P46 waiting ×2 | B116 |
| here | `strangers` | 8110 | passed | |
| here | `two-disks` | 8114 | P49 late_429 ×1 | B109 |
| here | `replace` | 8117 | passed | |
| here | `spy` | 8111 | P65 walk, P78 guard, P78 withdrawn, P79 forged_origin, P92 unlogged | B70, B68, B75, B69, B76 |
| here | `spy` | 8113 | the same, with P92 unlogged ×2 | the same |
| here | `saboteur` | 8112 | P90 collisions, directories, idle_sites and node_stopped, P34 missed ×3, P49 late_429 ×142 | B57, B50, B56 |
| here | `saboteur` | 8116 | those of P90 and also fan_out, P34 missed ×4, P49 late_429 ×187 | the same |

The other scenarios were not run, among them all those with a crowd.

## The new scenarios

In `spy`, the member read two guarded drawings, a formula that was exported only to another, about 1,300 of 2,000 private keys, and a withdrawn relation. The log showed none of the 10,000 rows that it held a query open for.
In `saboteur`, false directories killed a node, and each other attack had over half of the victim's local queries refused. The misses of P34 all name a peer that has a copy on a victim.

Each was made stricter after its first run. `spy` now restarts the node before the member's real node is back, since the log was whole after that.
`saboteur` now sends eight frames with many return addresses, each for one row, since two frames for 40 rows failed no local query.

## Traces

These come from the histories and from reading the code. None was confirmed by a fix.

- **P46, also in `network` 7301 and `move` 7309, is B116.** Each query was sent during a cut that drops packets silently, and its `waiting` line came after 1.2 to 2.5 s.
  `QueryCoordinator` counts its 700 ms afresh for each attempt, and these queries made four or five. The times cluster at 1.3 s and 2.3 s, which suggests timers and not the machine.
- **P49 outside `saboteur`, also in `crash` 7302, is B109 on new JVMs.** Those that were read came just after all the nodes had restarted, under the light load.
  `AdmissionQueue` leaves a query unconfirmed on a cold node, and withdraws it at its deadline, so one got 429 after 3.7 s of 4. A busy machine makes that likelier.
- **P52 in `large` 7110** was a refusal after 10 ms because the node's memory was full, with four large counts at once in a heap of 384 MiB. That looks like real load, and it did not recur in 7307 or 8107.

## A trial of unfinished fixes

This build had fixes for B56, B57, B68 to B70, B75 and B76, and none for B50. It was run to see that the new scenarios' checks can pass, and does not replace a run after the last fix.

| check | scenario | seed | broken | remarks |
|---|---|---|---|---|
| here | `spy` | 8118 | P49 late_429 ×1 | Nothing leaked, and the log was whole. |
| here | `saboteur` | 8123 | P90 directories and node_stopped, P49 late_429 ×5 | B50. The other three attacks failed no local query. |
| first | `mixed` | 8124 | passed | with `--set "paths.opt-in=[p00, p01, …, p39]"`, all 40 spelt out |

Each of those six late refusals was of a query that may have needed a peer on the hostile node, which answers pings and no calls. That is like B109 beside a fault.
Without `paths.opt-in`, that build started no learned path under the standard rules, which makes most scenarios with faults vacuous.
