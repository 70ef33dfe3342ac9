# B1326: a stray quote in the header swallows the rows below it

- Status: open
- Promises: P153, P157
- Tests: writes/stray_quote_in_the_header.py
- Kind: false-pass
- Symptom: A stray quote before the header's last name loses every row down to the next inch mark.

## How it showed

An independent test of the clients found it at cc548139. The header ends with `"Name`, and the first row with `pin 1/2"`. `sync` exits with 0, the expired pin is lost, and DOOR passes.

## Cause

Only the lines below the header are searched for swallowed rows.
