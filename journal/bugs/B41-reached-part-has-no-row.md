# B41: an incomplete `upstream` has no row for a reached part

- Status: mended
- Promises: P71, P73, P76
- Tests: FormsTest

## How it showed

A part had no row if its maker was `version_gone`, or had a rule that was too costly to plan.

## Cause

The part travelled to the origin by way of its maker, and was lost there. A costly rule also ended the whole site on its node, with the rows of other peers that it had not yet sent.

## Fix

The form's parts go straight to the origin, which then asks for evidence. Rules that are too costly now fail the calls to their own peer, with `limit`, for the rest of the attempt, and the site goes on.
The product always has a row. A part whose maker had not answered when the audit ended says `(incomplete)`.
A site that runs out of memory still ends the attempt, so parts that `source` had not yet delivered have no row in that incomplete answer.

## Test

`FormsTest.aPartKeepsItsRowThoughItsMakerGivesUpOrHangs` saw no row without the fix. The cases `form_omits_parts_of_a_gone_version.py` and `makers_rules_remove_its_row.py` pass unchanged.

## Cost

Each part makes a round trip by way of the origin; see [B26](B26-supplier-hides-a-part.md#cost).

## Attempts to break it

A reviewer who did not write the fix broke it. A costly rule was contained only when a call first ran it. If it was reached by a tail call, after another peer's answer or a negation, or after a pause, it still ended the attempt.
An honest chain of 100 parts beside it then had at most 6 rows. Now all of these fail only that peer's calls. `FormsTest.aSuppliersCostlyRuleRemovesNoRowThatIsReachedThroughHonestMembers` failed in each of the four ways without this.
Rules that use up a node's memory still end the attempt, as the Fix says; that was not tried.

A second reviewer put a costly rule after a remote call and after a remote negation, and asked for it under a negation, a double negation and a count. All six queries ended with `limit` and no row.
