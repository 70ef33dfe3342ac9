# A dishonest supplier, at 4d19d786

A tester played a supplier in a consortium with the [standard rules](../../docs/standard-rules.md), on unchanged nodes that ran as separate processes on one machine.
The aim was a complete audit with no findings of a product that has a bad part, by any means but a lie about the supplier's own facts.

**Rules alone did not get one. Frames did, for `expiring`, and the same trick gave wrong complete answers of `quantities` and `where-used`.** Nothing that was tried got one from `upstream`.

The auditor buys an assembly from the supplier. That contains an honest maker's pump, which contains the maker's bad seal.

## What worked: splicing two attempts

A form sums up the rows of all of a query's attempts, but its verdict vouches only for the last.

1. In the first attempt the supplier shows an honest maker's part, and lets only some of the honest answers about it through. It stops an honest node's reports at a chosen step by sending that node an empty message, which it does not report to the origin.
2. It reports a fault, and so the origin starts again.
3. In the second attempt it does not show that part. This attempt is complete, and the rows of the first pass for all that there is to say about the part.

| form | with the supplier's real node | with the trick |
|---|---|---|
| `expiring`, 10 days | the seal, which a regulator recalls in a week | no rows: "all are certified today, and their certificates hold until after that day" |
| `quantities` | 502 hinges | 2 hinges. The maker's gearbox is shown, but not the 500 hinges in it. |
| `where-used` | the supplier's assembly, and the maker's wing that is built with it | only the supplier's assembly |

Each verdict was complete, and the command exited with 0. In 14 runs on eight nodes, `expiring` went wrong every time, and the other two 13 times. The supplier had no copy of the auditor, the maker or the regulator.
For `expiring`, the maker had one added rule, which asks the regulator. With a rule that needs no other peer, the trick did not work on `expiring`. The other two forms need no regulator:
they went wrong in one run with only the standard rules, and in three of four runs with that simpler rule. The cause of the two misses is not known.

There were three controls. Truthful frames gave the real node's answers. So did the same trick with a truthful second attempt. The second attempt's answers alone gave a finding in `expiring`, no gearbox in `quantities`, and no rows in `where-used`.

The trick touches only what is reached through the supplier, which could also hide it by leaving a line out of its own bill. But here its own lines are all there and true, and what is cut is what honest members said. That breaks P74 to P76 of [the promises](../../acceptance/promises.md).

This is [B176](../bugs/B176-supplier-splices-two-attempts.md), which has since been mended.

## What did not work

With rules of its own, on three nodes, the supplier tried these against all four forms. The seal had been revoked.

| the supplier's rules | what the auditor saw |
|---|---|
| Its `source` stops at the pump, leaves out the seal, or gives a good part or a seal of its own instead. | The pump is a finding: its bill has a seal that the audit did not reach. |
| It gives names that look alike, or numbers and dates as names. | Findings, and an incomplete answer with `unknown_peer`. |
| It reads the maker's `source` or `evidence` as of a day before the revocation. | The seal is revoked. |
| It writes its own `form__evidence` for the maker's seal, or with other kinds of row, or its own `form__has_bill`. | The seal or the pump is still a finding, and so is the supplier's assembly. |
| It adds a loop back to the product, or a negative quantity. | A finding remains, and `quantities` gives no total for the seal. |
| It says that it has the pump from a non-member. | The seal is revoked, and the totals are right. |
| It makes a loop through a negation. | An incomplete answer, with `not_stratified`. |

Asking first as of an earlier day or version, to fill the maker's cache, did not change the auditor's next `upstream` either.

With frames, it tried these.

| the supplier's frames | what the auditor saw |
|---|---|
| It splices two attempts of `upstream`, in six ways, with a revoked seal and with a recalled one. | The seal is always a finding. This form counts all the rows that it relies on. |
| It shows the seal to only one of the two calls of `source`, or to neither. | A finding in `upstream`. In `expiring`, the seal or the pump is listed. |
| It shows a line to only some of the eight calls that `quantities` makes, in all 256 ways. | The right totals, no totals, or the totals of a bill without that line. |
| It sends the maker an old version to read, an end of the query, and early releases. | The seal is revoked. |
| It calls the maker first, under a wrong tag. | An incomplete answer. |
| It gives names with broken UTF-8, quotes and a forged verdict line. | Each is one row, and a finding. The stream has one verdict. |
| It gives the seal's name with a longer encoding of its length. | An incomplete answer. |

## Lies about its own facts

These gave a complete audit with no findings. They are of the kind that [the standard rules](../../docs/standard-rules.md#what-a-dishonest-supplier-can-still-do) say can't be caught, and that page now names both.

- The supplier's rules define `form__evidence` with an invented certificate. `upstream` and `expiring` then pass its part, while its `status` and `certificate_of` still say that the part has expired.
- It has a certificate for a part, buys that number from a non-member, and drops `not bought_outside(P)` from its rules. `upstream` passes the part.

## Not tried

The supplier never hosted a copy of a maker, which is a [known limit](../../SECURITY.md#what-a-replicas-host-can-do). No peer had opted in to paths, and no consortium was large enough for batches to go by way of the origin.
