# B3007: once a supplier has joined, the same versions give another answer, and `verify` calls honest records false

- Status: mended
- Promises: P20, P12, P98
- Tests: forms/record_differs_once_a_supplier_has_joined.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: audit a product with an accepted part from the non-member `boltco`, with `--record`. Admit `boltco`. Nobody writes. The same `as_of`, `epochs` and `today` now give a complete answer with a finding, and `peerlog verify` says DIFFERENT and exits with 5.
  That holds for every record with a part of the newcomer's, and joining is what suppliers are asked to do.
- Cause: `SavedQuery.isMember` reads the present directory, which no version pins. `Trace.conclude`, `QuantityTotals` and `where-used` use it too.
- Fix: make the directory's serial one of an answer's inputs. Give it in the verdict and the record, take it back beside `as_of`, and note at which serial each member joined.

## How it was mended

A verdict's `versions` now name, with version 0, each member that joined while the node was there and that the answer took for a member without reading it. Each node notes in `joined.txt` when it first saw each member.
When `as_of` names the asked peer, a member that it does not name, and that joined after that version was written, counts as not having joined (`Membership`). So both answers repeat, the one from before and the one from after.

A new field for the directory's serial was rejected. Programs and records of 0.4.0 give back only `versions`, `epochs` and `today`, so it would have mended none of those, and the directory does not say when a member joined.
The time of the owner's placement was rejected too: it is signed days before the admission, and again at each move.

A node knows only of joinings that it saw while it ran this release. For any other it answers as 0.4.0 did, with the finding.
