# The scope of a waiver

## The problem

A waiver accepted anything about its part, for every product. One for an expiry went on accepting the part after it was revoked, had lost its bill, or its maker had stopped answering.

## The rule

A finding is accepted in a product only if one waiver that counts there accepts all its reasons. `WaiverScopeTest` holds five forms to a plain model of that.

## Decisions

**A revocation has a row of evidence.** A maker's status gives one reason. "Revoked" now outranks the others, but that is not enough.
A part that its maker still certifies to another standard has the status `certified`, and the auditor saw its cut certificate as an expiry. A coming revocation has no status at all, and `expiring` must end the waiver before it.
So each unlifted revocation has a row, for every part, in place of the row that only non-members' parts had. It is counted with the certificates: an auditor of 0.3.0 takes an uncounted row of a certified part for a conflict.

A maker on the rules of 0.3.0 shows a revocation only if it cut short a certificate that the maker accepts. Two ways round that were rejected:

- Its node could derive the row from `revoked`. That would show a private table without an install that says so.
- A waiver with no reasons could stop counting for such makers. That would reopen every waived expiry until the last supplier had upgraded.

**A non-member's part has `unknown_contents` if it has no bill,** which is nearly always. A waiver with no reasons still accepts it, as a buyer's word does: nothing has gone out of sight, since no audit ever saw inside.
Reading the rule by the code alone would have ended most waivers that exist. A waiver that lists reasons must list that code too, so that the list can be copied from the row.

**The note names the product.** So each product's waiver has its own row in a portfolio, its own proof, and the same rows however the portfolio is sliced.
A column for it would be cleaner, but the released `verify` calls a record DIFFERENT when a form gains a column. Rows that differ only in their notes were taken for one long list of products, so the counts now compare the notes too.

**A peer on the rules of 0.3.0 gets the new meaning.** Keeping the old one there would let all its records verify, but it would also keep the false pass. So a record differs just where it accepted a revoked or unseen part.

**`expiring` ends a waiver before the first day with a reason that it lacks.** The days tried are those on which some row of evidence turns, or every day if a member's rules are dated.
The first version added `expired` for a certificate that a revocation had cut short, and warned too early; the model caught it.

**The monitor keeps one entry for a part and supplier.** It used to give a finding the products of the accepted rows too, which would have hidden the end of one product's waiver.
A finding now has only the products in which it is open. What is about to expire is kept by its last day as well, so that each product's waiver is told in time. The state's format is the same.

**An incomplete answer's accepted row is not settled while its bill is unread,** since the bill may add a reason.
