# B473: a change of exports during a form can cost its answer

- Status: mended
- Promises: P34
- Tests: DossierTest, caveats/changed_export_costs_a_form_its_answer.py

## How it showed

Twice in one trial of `big-walks`, with seed 930029. For that trial half the questions were `expiring`, and a quarter of the writes changed rules: five times the usual share.
Each of the two queries made five attempts, and over forty programs were installed while it ran. No complete answer was wrong.

## Cause

As in B471, a peer's present rules help to decide whether it gives a full or a sparse dossier at a pinned version.
If one attempt gets the sparse one and a later attempt the full one, the later attempt lacks rows that the earlier one sent, and the origin takes that for a retraction.

## What is mended

The newest rules now decide only by their exports and modes. Whether rules are dated, or add to `source`, matters only for the version that is read. So such a change no longer makes a form start over, either.
`DossierTest.datedRulesThatComeAndGoDuringAFormCostItNoAnswer` failed before that. Dated rules are what that trial installs; it was not repeated.
The first form of that fix leaked. Behind dated rules, a site did not notice a narrower export, and its table of full outlooks went on answering. `anOutlookOfAnEarlierVersionLosesItsLinesThoughNewerRulesAreDated` shows it.

The verdict was `evaluation_error` at the origin: "some member answered differently". Now a peer's report says whether its newest exports have made a dossier sparse. If rows are then lacking, the verdict names that peer, and says that it changed its exports.
Only a node with a copy of the peer is believed, so a liar can name only its own. If another member retracts a row in the same query, it is this peer that is named.

## Fix

No row of a form leaves before its verdict. So if an attempt lacks earlier rows, and a peer has said that its exports made a dossier sparse, the form discards its rows and is worked out again at the same versions.
That covers an export that is narrowed and one that is widened. Telling later attempts who gave sparse dossiers would have covered only the second.

It does so at most eight times, and the memory of the discarded rows stays charged to the request.
