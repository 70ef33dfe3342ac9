# B3840: a customer's waiver passes a spare whose second supplier has joined

- Status: open
- Promises: P138, P338
- Tests: EveryReasonTest
- Kind: false-pass
- Symptom: Your supplier sells you a part that it buys from two names in its `outside`, of which only the later in the alphabet has joined. Your waiver for that `made_and_bought` finding still counts.
- Workaround: The supplier takes the member out of `outside`, as its own audits tell it to.

## How it showed

Mending [B3471](B3471-spare-with-a-second-supplier-that-has-joined.md) left it. The customer sees only the seller's evidence, whose status names the first supplier.

## What was considered

- A row of evidence for each supplier would tell every member whom else the seller buys from.
- The seller's node could name a member first. But rules can't read the directory, and a supplier's answer would then rest on an input that neither its version nor the asker's `admitted` pins.
- A line from the seller to itself, which is how a reseller should write it, has neither trouble: its lines name each supplier.
