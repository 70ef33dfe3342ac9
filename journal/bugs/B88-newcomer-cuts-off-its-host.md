# B88: a newcomer stops the writes of the members whose node it shares

Status: open

## How it showed
A running node's request and a newcomer's placement went to one `admit`. Everyone refused that node until it had installed its new certificate, and `cluster status` exited with 0.

## Cause
The authority believed a request of the same step, whose certificate can't have been installed yet.

## Fix
For a node that keeps its key, only a certificate that was issued earlier counts. `cluster status` shows copies that are not paired, and then exits with 1; that part has no test of its own.

**What remains:** an administrator who runs `place` after `admit`, but before the node has installed the certificate, still cuts it off until it has. The authority is offline, and can't see an installation.

## Test
`JoiningTest.noPeerIsPlacedOnANodeInTheStepThatIssuesTheCertificateForIt` failed without the fix. The case `operator/newcomer_cuts_off_its_host` passes.
`operator/place_before_install_cuts_off_the_host` shows what remains.

## Cost
Such a join takes the administrator two steps.

## Attempts to break it
A reviewer who did not write the fix read it, and reran the first case together with the fixes to replication. It passed. With the links between two copies cut for 20 s, `cluster status` showed a copy as not paired and exited with 1. After 10 s it still exited with 0.
