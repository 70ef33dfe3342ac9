# B391: a copy that waits for tokens gives no reason

- Status: mended
- Promises: P38
- Tests: operator/wait_for_tokens_has_no_reason.py

## How it showed

A primary was rebuilt from a folder that was older than the last move, while the former replica was off. It stayed `catching_up`, and only the 503 of a write said why.

## Fix

The status and the 503 have the same text, which names the node and the signature that ends the wait. So does the status of a primary whose tokens are in doubt.
