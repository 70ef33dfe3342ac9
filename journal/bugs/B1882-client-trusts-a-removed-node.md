# B1882: a client trusts a removed node until it is given a new `ca.pem`

- Status: open
- Promises: P84, P197
- Tests: HttpsTest
- Kind: security
- Symptom: A client that still has a removed node's address and an earlier `ca.pem` trusts that node, until its certificate expires. The node's host is sent the client's token, mostly in its read-only form, and can answer falsely.
- Workaround: After a removal or a move, give the peer's clients the new addresses and `ca.pem`.

## How it showed

SECURITY.md gave it as a limit at fae2f5a7. A client with the `ca.pem` from before a node's removal makes an HTTPS request to a server with that node's key. With the later file it refuses.

## Cause

A client hears of a removal only through that file.

## Fix

None was built. A client that reaches only the removed node gets the same bytes as before the removal, and the interface has one copy answer while the other is down.

| design | why not |
|---|---|
| Certificates that last a day | The authority is offline, and every node would stop when it missed a day |
| Ask the other addresses for the latest signed list before each command | It would help while an honest copy is in reach. It needs a new route and code in each client, and a copy that is down would delay every command. Browsers and `curl` would gain nothing |
