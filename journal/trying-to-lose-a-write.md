# Trying to lose a write

A tester who wrote none of [the roll call](roll-call.md) spent an hour on real nodes, with the documented commands and the accidents of operators.
The aim was a complete answer without an acknowledged write, a mix of two loads, a forgotten version that could be read, or a revoked token that worked.

## What was found

All came from reading the code, and were then shown by a script. The random runs found no loss.

| what happened | result | at 8997f7a2 | mended in |
|---|---|---|---|
| The authority was restored without the latest directory. An earlier placement had said `--former-is-off`, and the forgotten replica was paused. | The pair wrote, and the paused copy answered from the past. | waited | c4c1dcc5 |
| The same restore. The peer went back to a left-over folder, and the survivor was rebuilt from a backup of its node's folder. | A write was lost, or a revocation undone. | conflict | 117f8c65 |
| The nodes were upgraded in a move back that a restored owner's folder had signed, and the survivor was emptied. | A write was lost. | conflict | 33dce794 |
| The primary moved, the owner forgot a version, and the primary moved back with no write between. | The version could be read. | no `forget` | 5d485b7c |
| The same, and the replica was emptied during the move back. | It could be read at both copies. | no `forget` | 57d4052b |

Each script was run again on its mend, and passed. The first three have one cause: the stamp is only as good as the directory's history. The other two have another: an order to forget is in no log.

## What was left

The first three have since been mended: by [a stricter authority](stale-authority.md), and as B391 and B392.

- **Three accidents together** still lose a write or revive a token, as at 8997f7a2: an authority restored without the directory, a survivor rebuilt from an old folder, and a returning node that never saw the move.
  The write is lost only if the directory also lacks the forgotten node.
- **A wait for tokens has no `reason`** in the status. A primary that is rebuilt from a folder older than the last move stays `catching_up` while the former replica is off. `--former-is-off` ends it, and 8997f7a2 said so in the status.
  Tokens that are in doubt wait likewise, with the command only in the log.
- **A left-over folder that ends in an unacknowledged write** can put a serving survivor in `conflict` when the peer is placed back on it. That happened in 2 of about 200 rounds.
- **A write that was never acknowledged can show at the primary and not yet at the replica,** for as long as the two are cut apart. The driver flagged that once. The write was on both disks.

## The random runs

A driver ran four nodes in a private network, with a writer, a reader, and a client that made and revoked tokens and forgot versions. It checked each complete answer against the writes acknowledged before the query began.

Each round had two to six steps: moves, swaps, new keys, removal and return, kills, pauses, cuts, and restored folders of the authority or the owner.
One holder's disk at a time was emptied, or replaced by a snapshot, another node's store or a backup. The driver then mended the network and followed the printed command, unless that gave up an acknowledged write.
`--former-is-off` was always true, and `--survivor-is-complete` often was not. Four runs began on 8997f7a2, and were upgraded at the end of a round's faults.

| runs | rounds | placements | disk faults | acknowledged writes | complete answers | revocations | orders to forget |
|---|---|---|---|---|---|---|---|
| 18 | 215 | 312 | 130 | 3,936 | 17,204 | 761 | 199 |

The seeds were 1 to 6, 9 to 15 and 18 to 22, on builds from just before fb8620c2 to 2d57e071. A seed fixes the draws, but not the timing.
The printed command was signed 29 times, and the authority never refused it. It always ended the roll call, but at least twice a wait for tokens followed.
Nine runs ended early: eight at a wait or conflict that the driver could not settle, and one at the unacknowledged write above.

**Large loads.** Five of those runs also replaced 200,000 rows again and again, and 60 such loads were acknowledged. Another driver aimed at the saving of 300,000 rows, with moves, swaps, kills of both nodes, new rules and `forget`.
It also put one copy back to a snapshot or backup from the middle of the write. In 39 loads on two seeds, of which 10 ended before the strike, every answer had the old rows or the new, by scan, by each index and under `as_of`.

**Plain upgrades** needed no signature after a finished move, a signed-off move, a new key or a return. A backup of 8997f7a2 then opened whole, with at most the one printed signature.

Power cuts, damaged files and changes of address were not tried.
