# B2885: a supplier with the rules of 0.3.0 passes a revoked part

- Status: mended
- Promises: P140, P150
- Tests: EarlierRulesTest, files/earlier_rules_pass_a_revoked_part.py, files/earlier_rules_vouch_for_a_revoked_part.py

## How it showed

The form check, at c13610d6, in 37 answers of the seeds 500002, 503005 and 503009. In each, one member has the standard rules of 0.3.0 on a node of this release.
In the first, it revokes a part's AS9100 certificate, and has a NADCAP site certificate that it and the buyer accept. The part is `certified`. In the second, whole products pass.
With that one rule of 0.3.0 put into the model, all 37 answers agree with it. The model in the tree keeps the present rule, so new seeds can show this again. It was found after the last change of code, so it has no case.

In the same way, such a maker shows a revocation only if it cut a certificate short, so a waiver with no `reasons` accepts the others (seed 203004).

## Cause

In those rules, a revocation ends only the site certificates to its own standard. A peer keeps its rules when its node is upgraded, and its evidence does not tell the buyer of the revocation.

## Fixes that were first thought of

- A node of this release already derives relations for the forms. It could add the revocation to the dossier, whatever the age of its peer's rules.
- For a maker that still runs 0.3.0, the asked node could make a finding of each part that passes only on a site certificate. That would fail sound audits too.

## A later case

An independent reading of what the journal, documents and tests admitted wrote it, at 55954b78.

- Steps: the supplier has PIN with an AS9100 certificate, and an ISO 9001 site certificate that both sides accept. It revokes PIN. `upstream`, `portfolio` and `products` all pass the buyer's DOOR. Every peer is in this state after an upgrade, until its owner acts.
  A second case shows the same for a non-member's revoked part, which stays `accepted` on that supplier's site certificate. The bug's file does not have that form.
- Cause: `standard-0.3.0.dl` ends a site's cover only for the revoked standard. `StandardRelease.warning` knows that, and tells only the supplier. `DossierRules` passes that peer's `evidence` on as it is.
- Fix, for B3200 and B3210 too: the node should not wait for its owner. Where a program has the very rules of 0.3.0 for `certificate_of`, `vouched_for`, `finding` and `evidence`, let `FormRelations` derive the dossier from the present ones, and let the node keep the revocations' history whatever the rules declare.
  The journal rejected that as showing a private table. But `status` already exports "revoked on", so only its timing is new. For a *node* of 0.3.0, the origin knows the wire version: name that maker beside the verdict, as for a dead feed.

## How it was mended

A node now evaluates the present rules for all that `evidence` rests on, whichever release's rules its peer has (`EarlierRules`). [The journal](../earlier-rules-judge-as-the-present.md) has the options and the cost.
`EarlierRulesTest` holds each release's audit and look ahead to the present one's, on random certificates and revocations. The form check's model has lost its exception.
