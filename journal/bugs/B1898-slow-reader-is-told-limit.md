# B1898: a client that pauses is told `limit`

- Status: open
- Promises: P50
- Tests: caveats/slow_reader_is_told_limit.py
- Kind: operations
- Symptom: If a client stops reading a large answer for 30 s, its verdict has the reason `limit`, though the query is not too big. Only the `detail` says why.
- Workaround: Read the answer as it comes, or save it to a file first.

## How it showed

A reading of the manual's caveats found it at fae2f5a7. It needs plain use.

A client asks for 400,000 rows, and pauses for longer than `http.patience`. It then gets some of the rows, and `limit`. The control reads at once, and is complete.

## Cause

`AnswerStream` ends the query so that nothing stays held (P55), and must give a verdict (P36). None of the interface's reasons fits, so it takes the nearest.

## Why it is open

No fix was tried. It needs a new reason in the interface. The verdict is rightly incomplete.
