# B812: the documented install of the archive leaves 0.1.0 in place

- Status: mended
- Promises: P204, P199
- Tests: operations/archive_does_not_replace_0_1_0.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

Install 0.1.0 as its manual says, which makes /opt/peerlog a folder. Run install.md's command for 0.2.0, which "upgrades or goes back". It exits with 0, and the unit and the PATH still run 0.1.0, which can't talk to the upgraded members. Shown in 3 of 3 runs; the control passes.

## Cause

docs/install.md:9. `ln -sfn` onto a real folder makes the link inside it. Use `ln -sfT`, and have the changelog say to move the old folder away.

## Fix

The manual says `ln -sfT`, which fails at a real folder.
