# B473: a wider export during a form's retries looks like a member that changed its answer

- Status: open
- Promises: P33, P34
- Tests: DossierTest
- Kind: operations
- Symptom: If a maker narrows the export of its bills and widens it again while one form runs, and the query starts over, it can end incomplete with `evaluation_error`: "some member answered differently". No member did.
- Workaround: Ask again.

## How it showed

Twice in one trial of `big-walks`, with seed 930029. For that trial half the questions were `expiring`, and a quarter of the writes changed rules: five times the usual share.
Each of the two queries made five attempts, and over forty programs were installed while it ran. No complete answer was wrong.

## Cause

As in B471, a peer's present rules help to decide whether it gives a full or a sparse dossier at a pinned version.
If one attempt gets the sparse one and a later attempt the full one, the later attempt lacks rows that the earlier one sent, and the origin takes that for a retraction.

## What is mended

The newest rules now decide only by their exports and modes. Whether rules are dated, or add to `source`, matters only for the version that is read. So such a change no longer makes a form start over, either.
`DossierTest.datedRulesThatComeAndGoDuringAFormCostItNoAnswer` failed before that. Dated rules are what that trial installs; it was not repeated.

## What is left

A narrower export must take effect at once, so it still turns dossiers sparse. `anExportThatIsWidenedDuringAFormCostsItNoAnswer` shows the way back.
To mend it, the origin would have to tell later attempts which peers have given sparse dossiers, as it does with their versions.
