# B3007: once a supplier has joined, the same versions give another answer, and `verify` calls honest records false

- Status: open
- Promises: P20, P12, P98
- Tests: forms/record_differs_once_a_supplier_has_joined.py
- Kind: answer
- Symptom: Once a supplier has joined, the same versions give another answer, and `verify` calls honest records false.
- Workaround: `verify --offline` still checks the signature.

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: audit a product with an accepted part from the non-member `boltco`, with `--record`. Admit `boltco`. Nobody writes. The same `as_of`, `epochs` and `today` now give a complete answer with a finding, and `peerlog verify` says DIFFERENT and exits with 5.
  That holds for every record with a part of the newcomer's, and joining is what suppliers are asked to do.
- Cause: `SavedQuery.isMember` reads the present directory, which no version pins. `Trace.conclude`, `QuantityTotals` and `where-used` use it too.
- Fix: make the directory's serial one of an answer's inputs. Give it in the verdict and the record, take it back beside `as_of`, and note at which serial each member joined.

## What was tried

A verdict's `versions` named a newcomer with 0, and each node noted when it first saw each member. A member that `as_of` did not name, and that had joined after the asked peer's version, then counted as not having joined. That needed no new field, so it also mended the records of 0.4.0.
An independent test found three false passes in it: [B3560](B3560-monitor-reads-a-newcomer-at-version-zero.md), [B3561](B3561-pinned-asker-unmakes-a-member.md) and [B3562](B3562-copies-differ-on-a-joining.md). A request can't show that it repeats a whole verdict, and copies do not agree on when a member joined. It was undone, since this bug errs towards a finding.

The fix above is left to try. It needs the authority to sign the serial at which each member joined. The time of the owner's placement will not do: it is signed days before the admission, and again at each move.
