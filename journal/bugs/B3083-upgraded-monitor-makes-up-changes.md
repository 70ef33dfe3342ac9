# B3083: the first run after the upgrade calls a widely used, accepted part "changed"

- Status: mended
- Promises: P381, P112
- Tests: clients/upgraded_monitor_makes_up_changes.py, clients/upgraded_monitor_keeps_its_recalls.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** Waive a part that is in 400 products with long names. Run the monitor of 0.3.0, and then this release's. It tells the part as changed, though nothing was written.
- **Cause:** 0.3.0 saved the note with its "list 2 of 2 of its products". `PortfolioRow.merged` now takes that off, and `Comparison.differ` compares the notes.

## Fix

`SecondStateFormat` takes those words off the saved notes. A second case opens a state that 0.4.0 wrote, with a recall, a screen and an unknown part.
