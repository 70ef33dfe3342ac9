# B3007: once a supplier has joined, the same versions give another answer, and `verify` calls honest records false

- Status: open
- Promises: P20, P12, P98
- Tests: forms/record_differs_once_a_supplier_has_joined.py
- Kind: answer
- Symptom: Once a supplier has joined, the same versions give another answer, and `verify` calls honest records false.

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: audit a product with an accepted part from the non-member `boltco`, with `--record`. Admit `boltco`. Nobody writes. The same `as_of`, `epochs` and `today` now give a complete answer with a finding, and `peerlog verify` says DIFFERENT and exits with 5.
  That holds for every record with a part of the newcomer's, and joining is what suppliers are asked to do.
- Cause: `SavedQuery.isMember` reads the present directory, which no version pins. `Trace.conclude`, `QuantityTotals` and `where-used` use it too.
- Fix: make the directory's serial one of an answer's inputs. Give it in the verdict and the record, take it back beside `as_of`, and note at which serial each member joined.
