# Earlier standard rules judge as the present ones do

## The problem

A fix to the standard rules reached a peer only when its owner ran `rules upgrade`. Until then its revoked parts could pass at every customer, who could neither see nor change that (B2885, B3200). Two more fixes to the rules were due (B3016, B3214), and would have waited in the same way.

## Options

| option | why not, or why |
|---|---|
| The node installs the upgrade by itself | It would write a version that nobody asked for, under writers that use `if_version`. It rewrites the owner's text, and the merge may refuse. |
| Derive only the dossier from the present rules | Proofs, the twins that look ahead and the gate's checks all ask `evidence` or `certificate_of` themselves. Each would need a second name, which a node of 0.4.0 lacks. |
| Add one row of evidence for each revocation, and judge at the origin | The origin can't tell a site's certificate from the part's own. It would fail a part that has a second certificate of its own, which passes under the present rules. |
| **Amend the program as it is parsed** | Taken. Every reader gets the same rules, and the text, tables, indexes and exports stay as they were, so both releases' copies still share a store. |

`EarlierRules` finds the release from which the rules under `evidence` differ least, drops those that have changed since, and adds the present ones. Relations that the release lacks get the prefix `standard__`, so they meet no name of the member's, and a table that it lacks is empty.

If the member has edited one of the rules that would be dropped, nothing is dropped. Instead each part with a revocation that is not lifted gets a further status. That is the third option, and errs towards a finding. It reads `today`, so `expiring` asks that maker about each day.

## What it costs

[An earlier decision](upgrading-standard-rules.md) rejected this: a stored version's meaning now changes with the node's release. It changes only for a revoked part and a stray bill, where the earlier answer was a false pass. A record of such an answer no longer verifies, and during an upgrade two copies can differ there.

A peer's `evidence` now shows revocations that its installed rules kept back. Its `status` showed most of them already.

## The history of revocations

Tables can't be added in this way, since the store numbers its indexes by the program. Keeping the history in `imported`, which those rules have, was considered: every load and import reads that table, and no rule could read a day back from it.
So under the rules of 0.3.0 the gate refuses what it could not follow:

- a revocation that leaves before it is lifted;
- a new certificate that would lift one whose own certificate is no longer in the register;
- the leaving of one of several revoked certificates;
- a new number from a non-member, while some revocation names a part that the peer does not have.

It takes a revocation whose only certificate leaves in the same write. Refusing that would keep the revocation out, which is worse.
The first version had only the first two. The random histories failed on every seed under those rules, and gave the other two.

One guard only warns there: a row that a mapping leaves out of the register is checked in that upload, but not against cover that a later write brings.
