# Joining, packages, and knowing that all is well

## Joining

It took nine commands and eleven copies of files. Four machines must each act, so four commands is the least. `join` and `owner join` reach that by waiting for the others, and can be stopped and run again.

- Requests and the placement travel as one file, and the reply as another. The files inside are signed as before, so the bundle needs no trust.
- The owner gets no reply by mail. It connects to the key that it has signed for, and takes `ca.pem` from there. It trusts the primary's host anyway.
- A node that installs a reply by itself has no person to compare the authority's key. So `--authority` is required, as kubeadm requires a hash, and the check is no longer optional.
- Rejected: making the owner's key on the primary, or the nodes' keys at the owner. Each saves a step, and each puts a private key where it should not be.
- Rejected: a port on which a waiting node serves its request and takes its reply. That saves four copies, but is a new service open to strangers.

## The console's certificate

Choosing by SNI on one port would need a second host name, since programs check the same name against `ca.pem`. A second port works with one name.

## Status

The node works out the problems, so a script gets the same as the command. It is for the owner alone, since reasons name files, and a loader's token may do nothing but load.
There is no metric for a peer's last write or its tokens, because `/metrics` needs no token. So the alert for a stopped feed sees only that none of a member's nodes takes writes.

## Packages

`tools/package` links a runtime, trains with it, and writes both packages from one tree. Other systems' native libraries and fastutil's unused classes are left out, which takes `lib/` from 166 MB to 54. The archive is 110 MB, since the two caches are 132 MB unpacked.
`jpackage` was not used: its launcher would replace ours, which chooses the JVM's options.
The unit used to train as root, beside the node, and stayed down after exit code 2, which a busy port gives. A trained package needs no training, and the unit now always tries again.
