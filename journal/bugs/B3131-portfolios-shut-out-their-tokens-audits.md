# B3131: large portfolios shut out their own token's audits

- Status: mended
- Promises: P329, P132
- Tests: HoldBackTest, size/portfolios_shut_out_their_tokens_audits.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Ask four portfolios of a million parts, with deadlines of over two minutes. With the same token, audit a product of 100 parts twice a second.
- **Seen:** 32 of 38 audits get 429, "this node's memory is full". With another token, none of 30 does. At full size, two portfolios got 58 of 156 refused, and four 477 of 525, for 105 s. The budget had revoked nothing.
- **Cause:** `Pager.makeRoom` shrinks portfolios only to half of the budget, which is just where `MemoryBudget.shouldHoldBack` begins. `QueryRoutes` and `SiteSlots.open` then refuse that token. B3125 has the same root.
- **Fix:** Do not count pages that could be evicted, or page down to well under that threshold.
- **How often:** 2 of 2 runs of the case, and 2 of 2 at full size.

## Fix

A token's large accounts now hold back only new work of their own kind: that of the same origin, and with a deadline on the same side of a minute. So portfolios keep out more portfolios, and no audit. Small accounts still count against every kind.
If the audits then fill the node, the largest account is revoked, as always, and that is a portfolio's, which starts again. `HoldBackTest` fails without the fix.

The first try did as suggested, and left out the pages that could be evicted. The case still refused 27 of 32 audits. Each portfolio has two accounts, and each of those keeps its first arrays whole and 5% of the budget in pages, so four of them hold over half with nothing to evict.
