# B473: a change of exports during a form can cost its answer

- Status: open
- Promises: P34
- Tests: DossierTest
- Kind: operations
- Symptom: If a maker changes the export of its bills while a form runs, the form can end incomplete and name it as `denied`, though you may still read them.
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
The first form of that fix leaked. Behind dated rules, a site did not notice a narrower export, and its table of full outlooks went on answering. `anOutlookOfAnEarlierVersionLosesItsLinesThoughNewerRulesAreDated` shows it.

The verdict was `evaluation_error` at the origin: "some member answered differently". Now a peer's report says whether its newest exports have made a dossier sparse. If rows are then lacking, the verdict names that peer, and says that it changed its exports.
Only a node with a copy of the peer is believed, so a liar can name only its own. If another member retracts a row in the same query, it is this peer that is named.

## What is left

A narrower export must take effect at once, so it still turns dossiers sparse. `anExportThatIsWidenedDuringAFormCostsItNoAnswer` shows the way back.
To mend it, the origin would have to tell later attempts which peers have given sparse dossiers, as it does with their versions. That would not help where a full dossier came by the tables, and not by the walk, before the export was narrowed.
