# B3179: a declaration of lead is dropped with no flag, and `*` then covers the part

- Status: open
- Promises: P354, P253
- Tests: lots/dropped_declaration_falls_to_the_star.py
- Kind: false-pass
- Symptom: A declaration of lead is dropped with no flag, and `*` then covers the part.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** An export leaves out declarations that have run out. PIN's said lead. The sync is taken, and the customer's screen passes.
- **Cause:** `TraceChecks` guards the other four tables, and not this one.
- **Fix:** Need `--allow-withdrawals` where the part stays, and `*` would cover it.
