# B3007: once a supplier has joined, the same versions give another answer, and `verify` calls honest records false

- Status: mended
- Promises: P20, P12, P98
- Tests: ChangedMembersTest, forms/record_differs_once_a_supplier_has_joined.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: audit a product with an accepted part from the non-member `boltco`, with `--record`. Admit `boltco`. Nobody writes. The same `as_of`, `epochs` and `today` now give a complete answer with a finding, and `peerlog verify` says DIFFERENT and exits with 5.
  That holds for every record with a part of the newcomer's, and joining is what suppliers are asked to do.
- Cause: `SavedQuery.isMember` reads the present directory, which no version pins. `Trace.conclude`, `QuantityTotals` and `where-used` use it too.
- Fix: make the directory's serial one of an answer's inputs. Give it in the verdict and the record, take it back beside `as_of`, and note at which serial each member joined.

## What was tried

A verdict's `versions` named a newcomer with 0, and each node noted when it first saw each member. A member that `as_of` did not name, and that had joined after the asked peer's version, then counted as not having joined. That needed no new field, so it also mended the records of 0.4.0.
An independent test found three false passes in it: [B3560](B3560-monitor-reads-a-newcomer-at-version-zero.md), [B3561](B3561-pinned-asker-unmakes-a-member.md) and [B3562](B3562-copies-differ-on-a-joining.md). A request can't show that it repeats a whole verdict, and copies do not agree on when a member joined. It was undone, since this bug errs towards a finding.

## Fix

The directory already has a clock of admissions: it numbers peers in order, and never reuses a number. A form's verdict gives the next number as `admitted`, and the signature has it as a claim. A request that gives it back is judged among the peers below it. Nothing new is signed by the authority, or stored.

| the first attempt | now |
|---|---|
| B3560: a mark in `versions` | `versions` is unchanged, and the monitor sends no `admitted` |
| B3561: a partial pin unmade a member | Only the field does. It needs `as_of`, and no such answer is signed |
| B3562: copies differed on a joining | All read the same numbers. One that has not heard of the last member refuses |

`verify` first asks as before. Only if the rows differ, and the record's `admitted` is lower than the node's, does it ask with it, and it then warns. So it never sends the field to a node of 0.4.0. The time of a joining is the signer's word, and the warning says so.
The case now gives `admitted` back with `as_of` and `epochs`. Its part about `verify` is unchanged, and fails without the fix. It costs a number in each form's verdict. What is left is [B3843](B3843-membership-is-pinned-only-by-admitted.md).
