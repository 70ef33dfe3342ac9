# B3131: large portfolios shut out their own token's audits

- Status: open
- Promises: P329, P132
- Tests: size/portfolios_shut_out_their_tokens_audits.py
- Kind: overload
- Symptom: Large portfolios shut out their own token's audits.

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Ask four portfolios of a million parts, with deadlines of over two minutes. With the same token, audit a product of 100 parts twice a second.
- **Seen:** 32 of 38 audits get 429, "this node's memory is full". With another token, none of 30 does. At full size, two portfolios got 58 of 156 refused, and four 477 of 525, for 105 s. The budget had revoked nothing.
- **Cause:** `Pager.makeRoom` shrinks portfolios only to half of the budget, which is just where `MemoryBudget.shouldHoldBack` begins. `QueryRoutes` and `SiteSlots.open` then refuse that token. B3125 has the same root.
- **Fix:** Do not count pages that could be evicted, or page down to well under that threshold.
- **How often:** 2 of 2 runs of the case, and 2 of 2 at full size.
