# B3102: `screen` does not page, and ends with `limit` where `portfolio` and `recalls` complete

- Status: mended
- Promises: P27, P50, P145
- Tests: LargeTracesTest, forms/screen_does_not_page.py

## How it showed

An independent record of clients' requests under faults found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** with heaps of 256 MiB, load a product of 500,000 parts, all covered by one declaration for `*`. `portfolio` and `recalls` complete. `screen` has no row to give, and ends with `limit`.
  With the default heap of a 4 GiB machine (`PARTS=999999 HEAP=2g UNTIL=2026-12-31`), a screen whose answer has a million rows ends with `limit` too, and gives none.
  The `detail` may be "the answer came faster than the client read it", though no row was sent. The monitor screens each restricted topic, so at such a member it can never finish.
- **Cause:** only `LotGraph` lies in `Pages`. `Trace.kept` reserves over 256 bytes for each part's declaration, which `Screen.declarations` holds as objects, also where all parts share the one for `*`. `Trace.findingAt` reserves over 512 more for each finding, in `byKey`.
  `AnswerStream.fellBehind` gives its words to any account that is too large.
- **Fix:** number the distinct declarations, and keep one int for each part in paged arrays, as `EvidenceRows` does with its patterns. Make the findings one at a time as the rows are written, as `Portfolio.rows` does.
- **Seen:** in every run of the case, and 5 times in the records.

## How it was mended

Declarations, notices, starts and findings are now numbers in arrays that can spill (`FindingTable`, `Starts`, `Notices`, `DeclaredValues`), and a row is made when it is written. See [the design](../what-a-recall-reads.md), which also has the cost.
`LargeTracesTest` failed with `limit` without the fix.
