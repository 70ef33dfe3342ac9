# Revoking certificates, and changing the authority's key

Nodes recognise each other by the directory, which lists each one's key. Clients know only the authority's certificate and a host name. A reviewer found three
gaps. The options below were reasoned about, not measured.

## A removed node still got tokens

Its certificate stayed valid for up to two years, so any client that still had its address brought it a token.

| option | outcome |
|---|---|
| Short-lived certificates | The authority is offline, and members would have to renew all the time. |
| The client fetches the directory before each request | It can only ask the nodes that it knows, one of which is the removed one. It would also show the directory to strangers. |
| **A standard revocation list, inside `ca.pem`** | Chosen. Our client reads it from the file that it already has, and `curl` takes the same file as `--crlfile`. |

The list is not kept by hand. It is every unexpired certificate whose name, key and host the directory no longer bears out, so it also covers a changed key and a node that moved.
The weakness is that of any such list: a client is protected only once it has the new file.

## A certificate for another member's host

The authority checked that ports did not clash, and so would sign a second node at the same host with another port. Clients check only the host. Such a request now needs
`--shared-host`. Whether a host that nobody has listed yet belongs to the applicant is still for the administrator to check.

## Rotation

| option | outcome |
|---|---|
| Cross-sign the new key with the old, as an intermediate | Existing authority certificates forbid intermediates, and the old key would have to stay trusted for ever. |
| Every member installs the new key by hand before it is used | With 400 members, the directory could not change for weeks. |
| **The directory carries the chain of keys, each endorsed by the one before** | Chosen. A node that knows any key in the chain finds the latest, so the change spreads like any other. |

Once a node has seen the new key, the old one can sign no more directories for it. Certificates from both are believed until the administrator retires the old key, which gives members time.

This is for a planned change, or for a key that may have leaked. It is no cure once a thief has used the key, since a node that hears from the thief first follows the thief's chain.
