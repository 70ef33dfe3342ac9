# B88: a newcomer stops the writes of the members whose node it shares

- Status: mended
- Promises: P93, P100
- Tests: JoiningTest, NodeTest, operator/place_before_install_cuts_off_the_host.py

## How it showed
A running node's request and a newcomer's placement went to one `admit`. Everyone refused that node until it had installed its new certificate, and `cluster status` exited with 0.

## Cause
The authority believed a request of the same step, whose certificate can't have been installed yet.

## Fix
For a node that keeps its key, only a certificate that was issued earlier counts. `cluster status` shows copies that are not paired, and then exits with 1; that part has no test of its own.

That left an administrator who ran `place` after `admit`, but before the node had installed the certificate. The authority is offline, and can't see an installation. So the directory now lists, for each node, the peers that
a later certificate has added for its key, and other nodes accept either certificate. The node itself holds the new peer only once it has installed one that names it, so that its operator still decides. Only that peer waits.

## Test
`JoiningTest.noPeerIsPlacedOnANodeInTheStepThatIssuesTheCertificateForIt` failed without the fix. The case `operator/newcomer_cuts_off_its_host` passes.
`NodeTest.aPeerThatIsPlacedBeforeItsCertificateIsInstalledWaitsAndHarmsNoOther` failed without the second part, and the case `operator/place_before_install_cuts_off_the_host` passes.

## Cost
Such a join takes the administrator two steps, and a line `added-peers` in the directory.

## Attempts to break it
A reviewer who did not write the fix read it, and reran the first case together with the fixes to replication. It passed. With the links between two copies cut for 20 s, `cluster status` showed a copy as not paired and exited with 1. After 10 s it still exited with 0.

A second reviewer, on folders from 534a749, moved a primary to a node that had not installed its certificate, and restarted that node. Its other peer took writes throughout, and queries of the moved peer were complete. That peer took writes again after the installation.
But the node had stored the peer's tokens before its operator agreed. Tokens now follow the same directory as copies do, and the test in `NodeTest` failed for that first. The original case passes. Until the installation, the node logs a warning each second about the tokens that it is offered.
