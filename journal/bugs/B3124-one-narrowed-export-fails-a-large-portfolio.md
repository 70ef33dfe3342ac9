# B3124: one small supplier with narrowed exports, or no rules yet, makes a large portfolio end with `limit`

- Status: mended
- Promises: P145, P50, P151, P31, P230
- Tests: ResumedWalkTest, size/one_narrowed_export_fails_a_large_portfolio.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Among a million parts, one comes from a supplier that has `.export source, component to` its customers, as standard-rules.md advises. The asker is listed. Ask for the portfolio.
- **Seen:** `incomplete`, with `limit` at a large supplier that has changed nothing. At full size too, with 139,595 rows where there are 4,000 findings. If the small supplier has no rules at all, `products` ends in the same way, and does not name it. The same question within ten minutes is complete, so the fault meets each nightly run, and hides from whoever looks into it. The monitor does not ask again after `limit`.
- **Cause:** `PulledWalk.refuse` abandons the walk. `AttemptFactory.changePlanAfter` then sets `subgoals` to null, so the whole query starts over in the general tables, which can't page at a supplier. `PullPolicy.refusedOpenCall` spares only later queries, for `REFUSAL_MEMORY_MILLIS`.
- **Fix:** Begin the next attempt as a walk too, with that peer among the `directPeers`, as a later query does.
- **How often:** 2 of 2 runs of the case, and 3 of 3 others, one at full size. It does not show if the asked node holds a copy of the large supplier, since its tables can page there.

## Fix

A refusal no longer ends the walk. The rest of the walk goes on, and finds all the peers that refuse. One more attempt then keeps every subgoal that is done, forgets those peers' subgoals, and repeats only the calls that led to them.
For that the origin keeps 32 bits for each subgoal, one for each peer that it may have called, which adds four bytes to a part's hundred.

To start a new walk, as suggested, would have repeated all of it for each level of such peers. A peer that refuses again after it was left to its callers still sends the query to the general tables.

`ResumedWalkTest` fails without the fix: a large maker ships its tuples twice. `PulledWalkTest` used a refusal to make a query give up its walk, and now uses a call to an unknown peer, with the same checks.

All that lies *behind* a narrowed export still goes to the general tables: see B3510.
