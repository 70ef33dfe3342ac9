# B89: a member that rejoins with a new key takes other members out of service

Status: open

## How it showed

Its former nodes refused the directory, and an uninvolved peer was still `waiting_for_partner` 40 s after a restart. This breaks P93 of [the promises](../../docs/promise-list.md).

## Cause

`DirectoryRules` checks only listed peers, while `owners.txt` remembers for ever.

## Fix

None has been made. The next thing to try: have the authority remember removed peers' owners.

## Test

`acceptance/cases/run.py B89` runs `operator/rejoining_member_cuts_off_its_former_host.py`, which CI expects to fail.
