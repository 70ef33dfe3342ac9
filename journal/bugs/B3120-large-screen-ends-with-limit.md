# B3120: a screen of the usual portfolio ends with `limit`

- Status: mended
- Promises: P246, P103, P50
- Tests: LargeTracesTest, size/large_screen_ends_with_limit.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Each maker declares `origin` once, for `*`. Ask `screen origin` for all products.
- **Seen:** At full size it ends with `limit` and no row, where the portfolio takes 38 s. It does so whether all parts are declared (no finding at all) or none is. By the code's charges, the bound is about 2.4 million parts for 2 GiB. So such a member can't screen all its products, and nor can its monitor.
  The verdict often says "the answer came faster than the client read it", though no row was made. That is false (P33), and sends the reader to the wrong place.
- **Cause:** `Screen.addStatement` keeps each part's declaration as objects, which `Trace.kept` charges at over 256 bytes, and a `*` is repeated for every part. `Trace.findingAt` takes over 512 bytes for a finding. Neither can page. The false words are from `AnswerStream.fellBehind`, which `interrupted` calls for any revoked account.
- **Fix:** Number the distinct declarations in a `RowSet`, and chain those numbers by node in paged arrays. Make findings one node at a time, as `ProductFindings` does. Blame the client only if rows wait for it.
- **How often:** 3 of 3 at full size; 2 of 2 runs of the case.

## How it was mended

Declarations, notices, starts and findings are now numbers in arrays that can spill (`FindingTable`, `Starts`, `Notices`, `DeclaredValues`), and a row is made when it is written. See [the design](../what-a-recall-reads.md), which also has the cost.
`LargeTracesTest` failed with `limit` without the fix.
