# B624: an unlisted member reads `.export … to` through a go-between

- Status: open
- Promises: P79
- Tests: PrivacyTest
- Kind: security
- Symptom: A member that is not listed can read what a listed one derives from `.export … to`, if the listed one exports that to it, and a listed origin's query passes through both.
- Workaround: Export what you derive from such a relation only to its readers.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

A price is exported to the origin and a broker. When the origin's query reaches a third member, that one's ordinary rule calls the broker, and it reads the price off its own disclosure log. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY, B69.

## Cause

Only the origin and the last caller are checked. Fix: a go-between adds its own caller to each call, and keys its tables by that; all must be listed.

## Fix

In part. The exporter now also checks the peer and the node that it would send the answers to ([B1624](B1624-exporter-answers-an-unlisted-peer.md)), which ends the case that first showed this. No row goes from an exporter to a member that it does not list.

What is left is a listed member that takes the rows into a table of its own, and then answers others from that. It does so if its rule goes on after the call, if the call wants no column, or in a proof. No exporter can prevent that: a listed member may as well store the rows and export them.
An honest one could be stopped from doing it by mistake. These designs were worked through, and not built:

| design | why not |
|---|---|
| Each call lists the peers above it, and tables are keyed by that list | A subgoal is worked out once for each set of peers that leads to it, which is exponential on loops. The brief has each peer remember a subgoal once |
| One bit says that a third peer is above | It denies a chain in which every peer is listed, which the interface allows |
| Answers carry their list of readers from table to table | It could work. It needs a new wire format, shows the list to each reader, and must withdraw a table from callers that it has begun to answer. It would also deny the proof of an honest audit's row, wherever a tier in between is not listed |
