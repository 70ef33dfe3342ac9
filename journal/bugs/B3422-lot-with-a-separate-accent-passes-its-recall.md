# B3422: a recalled lot passes if it is asked for with a separate accent

- Status: mended
- Promises: P244, P247, P163
- Tests: TraceEdgesTest, lots/lot_with_a_separate_accent_passes_its_recall.py

## How it showed

An independent test of the clients found it at 55954b78. It needs a lot with an accent, from a source that writes decomposed text.

`notice.csv` recalls the lot `MÄRZ-7` of DOOR, written as `A` and U+0308. `peerlog recalls DOOR MÄRZ-7`, with the same bytes, exits with 0: "Lot MÄRZ-7 of DOOR: passed". With U+00C4 it exits with 6. The two commands look the same. It showed in 2 of 2 runs, and the control passes.
Python's `recalls` misses the notice too. So it does for a lot that begins with U+FEFF, as the first line of a list that Excel has saved does.

## Cause

Every write is put in NFC, but a form's parameters are taken as they are. B727 chose that, since a part in another form "names no listed part, which is a finding". Lots came later, and a lot that nobody has heard of is no finding: it is read as one with no inputs and no notice of its own.

## A possible fix

Put a form's `lot` and `topic` in NFC, where the node makes their keys. Refuse a lot that `Identifiers.problem` would refuse in a file, after outer spaces are taken off.

## How it was mended

Lots, topics and values are now compared by `Folding.keyOf`, at the maker and at the origin. That covers a form's parameters too. See [the design](../what-a-recall-reads.md), which also has the cost.
