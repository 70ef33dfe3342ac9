# B3034: `owner place` does not warn when it brings in a primary that will believe its replica

- Status: open
- Promises: P386
- Tests: operator/owner_place_does_not_warn_of_a_new_primary.py
- Kind: security
- Symptom: `owner place` does not warn when it brings in a primary that will believe its replica.

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps.** Upgrade a peer from 0.3.0, and leave out step 7. Lose the primary's machine. The replica's host swaps its copy for another. Sign for a new primary, with what the replica's status asks for.
- **Result.** `owner place` prints no warning, and the new primary serves the other facts. That it believes them is documented (B3224). The promised warning is missing in just the placement in which it matters.
- **Cause.** `OwnerCommand.place` warns only if `found.lastWriters()` has the key of the placement's own primary. A new node has never answered as a complete copy.
- **Fix.** Warn whenever there is an earlier placement and the new one will not require codes. For a new primary, say that it is about to believe its replica.
- **Seen:** 2 of 2 runs. After step 7, the new primary refuses the replica.
