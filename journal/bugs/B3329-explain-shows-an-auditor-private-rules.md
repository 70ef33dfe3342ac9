# B3329: `explain` shows an auditor the peer's own rules

- Status: mended
- Promises: P78
- Tests: access/explain_shows_an_auditor_private_rules.py

## How it showed

An independent test of rights and secrets found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme has a rule of its own for `source`, and a private rule that reads `today`. An auditor, who gets 403 for `GET /rules`, explains the form `portfolio`, `recalls` or `expiring`. The plan has that rule step by step: the private relations that it reads or negates, and the peer that it calls.
  `?- form__on_day__secret_plan@acme(N, today).` prints a rule that nothing exports or uses. That works for a relation that reads `today` or calls a peer, and follows on into its helpers. Constants other than peers' names are not shown. 0.3.0 shows twins too.
- **Cause:** `Explanation.of` takes whatever `text.plan(goal)` gives for a plan of the query's own. But `Planner.plan` falls back on `planDerived`, also in a query's planner. The twins, `form__added_source` and `form__own_source` are copies of the member's rules.
- **Fix:** a query's planner should plan only the relations that the query defines. `Explanation` then reaches derived ones only through `own.plan`, which is for the owner.

## Fix

`Explanation` asks the query's planner only for the relations that the query defines. All others, also the derived ones, go through the peer's planner, which is for its owner.
