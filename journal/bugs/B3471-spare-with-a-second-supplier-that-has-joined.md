# B3471: a waiver passes a spare whose second supplier has joined

- Status: open
- Promises: P138, P338
- Tests: EveryReasonTest
- Kind: false-pass
- Symptom: If you buy one number from two suppliers in `outside`, and only the later in the alphabet has joined, a waiver still accepts that part when it is audited by itself. Each assembly that has it from the member fails.
- Workaround: Take a supplier out of `outside` once it has joined.

## How it showed

Mending B3015 left it. No line of the spare's own audit names a supplier, and its status names only the first. A supplier whose site certificate the buyer has loaded is named too, and is found.

## What was considered

- A row of evidence for each supplier would tell every member whom else the buyer buys that number from, with no install that says so.
- The origin could ask its own peer through a new derived relation. That call fails wherever the peer's other copy still runs 0.4.0, so every audit would be incomplete during an upgrade. It is the fix once 0.4.0 is no longer supported.
