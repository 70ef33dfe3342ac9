# B3265: a linked `ca.pem` misses a removal

- Status: open
- Promises: P197
- Tests: contracts/linked_ca_pem_misses_a_removal.py
- Kind: security
- Symptom: A linked `ca.pem` misses a removal.

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: the authority's `ca.pem` links to the published file. `authority remove` replaces the link, and the published file revokes nothing.
- Cause: B816's fix is in `BackupCommand` alone. Fix: follow links in `TextFiles.replace`.
