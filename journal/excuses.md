# Caps on the promise check's excuses

CI must pass while the bugs of overload are open, yet notice if one gets much worse ([B644](bugs/B644-ci-excuses-skips-much-promise-check.md)).

| option | result |
|---|---|
| Excuse nothing | 7 of [the last 21 runs](last-promise-check.md) would fail |
| Excuse by cause | A history shows that a reply was late, and not why |
| One open bug and one cap for each kind | Chosen |

The caps come from recorded runs of the scenarios that CI judges so. No run was made to set them.

| violation | cap | seen |
|---|---|---|
| `P34 missed`, `P34 no_proof` | 10 each | 7, with nodes starved on two cores |
| `P35 late` | 5 | 2 in `power` 6107 |
| `P46 waiting` | 5 | 4 in `network` 930007 |
| `P48 failover` | 20 | 14, with nodes starved on two cores |
| `P48 recovery` | 10 | 10 in `crash` 6102, which is one for each node |
| `P49 late_429` | 45 | 45 in `power` 6107 |
| `P52 busy` | 20 | fifteen 429s in a run of `three-copies` in CI |
| `P52 busy_elsewhere` | 60 | 59 in `move` 930025 |

`P49 missed`, `P50 load_blamed`, `P52 goodput` and `P54 bystander` arise only in a crowd, which none of those scenarios has, so they have no excuse. Nor has a verdict of `limit`.
