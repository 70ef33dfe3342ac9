# B3461: a restore on new machines brings forgotten versions back, though other nodes ran throughout

- Status: mended
- Promises: P109
- Tests: storage/witnesses_keep_an_order_to_forget.py, FixedWitnessesTest

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. It is the part of [B1892](B1892-restore-on-new-machines-brings-back-the-forgotten.md) that has a fix.
Remove a secret, back everything up, and `forget`. Rebuild both machines from the backups. `as_of` gives the secret.

## Cause

An order to forget makes no version, so no witness heard of it.

## Fix

Each copy leaves its last order, sealed, with its [fixed witnesses](../witnesses.md#fixed-witnesses), and takes a returned one as it takes its own note. A witness that runs 0.4.0 keeps none.
