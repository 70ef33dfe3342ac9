# B3265: a linked `ca.pem` misses a removal

- Status: mended
- Promises: P197
- Tests: TextFilesTest, contracts/linked_ca_pem_misses_a_removal.py

## How it showed

An independent review of the code against outside contracts found it at 55954b78.

- Steps: the authority's `ca.pem` links to the published file. `authority remove` replaces the link, and the published file revokes nothing.
- Cause: B816's fix is in `BackupCommand` alone. Fix: follow links in `TextFiles.replace`.

## Fix

`TextFiles.replace` follows links, with the code that backups had. It costs one `lstat`.
Two kinds of link are still replaced. One is a running node's `directory.txt`, which may lead to the authority's: the node could put an older one there. The other is in a folder of another user's for whom root runs `member install`, since that user could point it at any file.
