# B88: a newcomer stops the writes of the members whose node it shares

Status: open

## How it showed

Everyone refused the existing node until it installed its new certificate, so its other peers got 503 for every write. `cluster status` exited with 0. This breaks P93, P100 of [the promises](../../docs/promise-list.md).

## Cause

`DirectoryRules` believes a request in the same step, whose certificate can't have been installed yet.

## Fix

None has been made. The next thing to try: look only at the certificate that was issued earlier, and show unpaired copies in `cluster status`.

## Test

`acceptance/cases/run.py B88` runs `operator/newcomer_cuts_off_its_host.py`, which CI expects to fail.
