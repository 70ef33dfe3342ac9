# B81: a node's name passes for another node's host name

Status: open

## How it showed

A node named `acme-db` passed for `https://acme-db`, and was sent an owner's token. The host's name must have no dot, and the node must divert the traffic. This breaks P83 of [the promises](../../docs/promise-list.md).

## Cause

Java falls back on the certificate's common name, which `JoinRequest` sets to the node's name.

## Fix

None has been made. The next thing to try: use a common name that is no host name.

## Test

`acceptance/cases/run.py B81` runs `security/node_name_passes_for_host_name.py`, which CI expects to fail.
