# B3125: after a failover, large portfolios wait for each other until all end with `limit`

- Status: mended
- Promises: P34, P45, P50, P329
- Tests: ResumedWalkTest, size/portfolios_hold_each_other_up_after_a_failover.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Ask five portfolios of a million parts with one token, at one node. Kill the supplier's copy that they use. Its twin serves throughout.
- **Seen:** The asked node goes idle (0.2 s of CPU in 10 s). After 141 s all five end with `limit`, "other requests need its node's memory", though nothing else runs. With no kill, all are complete. At full size, five went idle in the same way, and none finished in 240 s. In another run four went on only once the fifth had given up, after 64 idle seconds.
- **Cause:** A new attempt opens a new site at the origin, and `SiteSlots.open` refuses it if `MemoryBudget.shouldHoldBack`: the node is over half full, and the token holds a quarter besides its largest account. That memory is the waiting queries' own. They keep their walks during `RetryPolicy.afterLosingMemory`'s pause, and a `Pager` evicts only when its own account loads a page. So nothing is ever freed, and the pauses double until the deadline. An orderly stop of that copy, as for an upgrade, does the same.
- **Fix:** Do not hold back the site of a query that the node has admitted already. Let the budget ask idle accounts to page out.
- **How often:** 2 of 2 runs of the case, 1 of 1 at full size with five, and 1 of 1 with six of a million parts. With SIGTERM in place of SIGKILL, 2 of 2, one of them with four portfolios. Two at once got through, and so did four in one run.

## Fix

A node no longer holds back a site of its own query, which it has admitted. Such a query may itself hold the memory that it would wait for. Nor do its own queries hold back the sites of another node: see B3131.
`ResumedWalkTest.aQueryThatWasAdmittedGoesOnThoughItsTokenHoldsMuchMemory` fails without the fix.

An idle account is still not asked to page out, since only its own thread may touch its pages. All pages together stop growing at half of the budget, so that makes other portfolios page sooner, and holds up none.
