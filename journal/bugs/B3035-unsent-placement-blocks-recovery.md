# B3035: the placement that "need not be sent" makes the authority refuse a later recovery

- Status: open
- Promises: P47, P194, P195, P43
- Tests: operator/unsent_placement_blocks_recovery.py
- Kind: operations
- Symptom: The placement that "need not be sent" makes the authority refuse a later recovery.

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps.** Move the primary to a new node, with the former primary as the replica. As membership.md says for that case, write once, run `owner place` again, and do not send it. Later either lose the primary's machine and sign for a new one with `--former-is-off`, or restore a backup and sign the command that the status prints.
- **Result.** The authority refuses both: "the new primary of x could not take over its tokens… Have the owner first sign for the present two nodes, while they run… or say --drop-tokens". The nodes are lost or waiting, so of that advice only ending every token is left. Any unsent placement that directly follows a new primary's does the same.
- **Cause.** `Succession.formerPrimaries` clears the list once the new primary has been seen complete. The proof of that is in `completeCopies` of the unsent placement alone, and the next one does not repeat it. The authority still has that primary as the move's newcomer, so `MoveRules.checkTokensFollow` wants the primaries before it.
- **Fix.** Carry each copy's last sighting from one placement to the next for as long as it holds the peer, so that the authority learns what an unsent placement knew.
- **Seen:** 2 of 2 runs for each recovery, and once in a random history. With no unsent placement both recover, with their tokens.
