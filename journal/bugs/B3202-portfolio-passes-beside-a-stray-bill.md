# B3202: the portfolio passes beside a bill that is in no product

- Status: mended
- Promises: P144, P367
- Tests: EarlierRulesTest, files/portfolio_passes_beside_a_stray_bill.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: a program's first write has DOOR's failing line under `CARGO HATCH`. The node notes it in `stray_assembly`, but `portfolio` is complete with no finding.
- Cause: only the status reads that table. Fix: `PortfolioForm` gives one finding for each stray assembly, as it does for having no products. It fails no part, and no customer's audit, so none of B2743's objections holds.

## How it was mended

`catalogue` takes a stray assembly for a product, as it does for any unused assembly at a peer that lists none. So the portfolio audits its lines, and fails it as `not_listed`. That needs no new kind of row, and covers `products`, recalls and screens too.
