# B1886: a restored authority certifies a replaced key when it rotates its own

- Status: mended
- Promises: P196, P93, P197
- Tests: JoiningTest

## How it showed

It was suspected from the code, and reproduced with the commands at fae2f5a7. A node's key is replaced after the authority's backup. The backup is restored, `directory.txt` is copied in, and `authority rotate` exits with 0.
The node's new certificate is for its former key, which may have been stolen, and `openssl verify` passes it against the new `ca.pem`. The real node can't use it.

## Cause

A rotation issues each certificate in `issued/` again, and did not compare it with the directory. One that was missing stopped the rotation half done, and an earlier one could leave out a peer that the node holds.

## Fix

Before it changes anything, a rotation checks that it has a certificate with each listed node's key, host and peers. Otherwise it names the nodes whose requests must be admitted again.
