# B3031: after `rules upgrade`, a node that is taken back to 0.3.0 silently ignores every waiver

- Status: open
- Promises: P45, P394, P141
- Tests: operator/node_taken_back_ignores_waivers.py
- Kind: answer
- Symptom: After `rules upgrade`, a node that is taken back to 0.3.0 silently ignores every waiver.

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps.** Upgrade a peer that has a waiver, and run `rules upgrade` (step 3). Take one node back to 0.3.0. Audit at both copies.
- **Result.** Both answers are complete, at the same version. One has the part `accepted` and no finding. The other has a finding. `peerlog status` says that all is well, with either release's tools. The rules of 0.3.0 can't be installed again while there are waivers ("waiver still has facts, so it can't lose a column"). The changelog's list of what going back costs does not have this.
- **Cause.** `waived` in `standard.dl` went from five columns to seven. `Form` of 0.3.0 takes a `waived` of another arity for none.
- **Fix.** Keep a `waived` of five columns, for the waivers with no product and no reasons, and give the new one another name. Or say that a peer can't go back after step 3, and have `peerlog status` fail for a node that is older than its peer's rules.
- **Seen:** 3 of 3 runs. The control passes.
