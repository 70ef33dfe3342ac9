# B3066: a listed value that ends in a zero-width space matches nothing

- Status: open
- Promises: P248
- Tests: clients/unseen_character_in_a_restricted_value.py
- Kind: false-pass
- Symptom: A listed value that ends in a zero-width space matches nothing.

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Load `restricted` with `lead` and a U+200B. There is no warning. The screen passes, and prints "lead (1)". A declared value does the same.
- **Cause:** `TraceChecks.checkNames` applies `Identifiers.problem` to lots alone, and `trim` strips less than `Identifiers.visible`.
- **Fix:** check topics and values too, or make the key from what is visible.
