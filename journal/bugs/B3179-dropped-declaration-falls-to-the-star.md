# B3179: a declaration of lead is dropped with no flag, and `*` then covers the part

- Status: mended
- Promises: P354, P253
- Tests: UnreadRowsTest, lots/dropped_declaration_falls_to_the_star.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** An export leaves out declarations that have run out. PIN's said lead. The sync is taken, and the customer's screen passes.
- **Cause:** `TraceChecks` guards the other four tables, and not this one.
- **Fix:** Need `--allow-withdrawals` where the part stays, and `*` would cover it.

## How it was mended

`CoveredDeclarationCheck` needs `allow_withdrawals` to drop a part's last declaration for a topic, if `*` would then cover the part or a twin of it.
