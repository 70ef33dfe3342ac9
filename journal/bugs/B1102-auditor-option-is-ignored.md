# B1102: `--auditor` is ignored with `--url` or `--token`

- Status: mended
- Promises: P96
- Tests: clients/auditor_option_is_ignored.py

## How it showed

An independent test of the clients left it as a lead, and its case showed it.

With an owner's token, `query --url … --auditor` printed a private relation. An owner who checks what auditors can see is misled.

## Cause

The option only chose between the two tokens in a cluster's folder.

## Fix

With the option, every request asks the node for an auditor's rights. The lead also named `PEERLOG_TOKEN`, which is not read with a cluster's folder. That stays: the manual says that the folder's token is used, and the variable's may be for a real peer.
