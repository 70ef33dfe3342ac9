# A restored authority

## The problem

[The roll call](roll-call.md) is only as good as the directory's history. Three accidents together lost a write, or revived a token ([B300](bugs/B300-forgotten-move-revives-a-token.md)):
the authority was restored without the latest directory, the peer went back to a node that never saw it leave, and the survivor was rebuilt from an old folder.
Neither of the peer's machines then remembers the move. The owner's folder does, but the authority took that for a placement that had been given up, and told the nodes that the machine never held the peer.

Nothing that the authority holds can tell a forgotten placement from an abandoned one. It guessed, and the guess was a yes.

## The options

| option | outcome |
|---|---|
| Nodes ask every machine that the owner lists | Brings back [B177](bugs/B177-abandoned-placement-stops-a-move.md): a peer stops serving, long after a mistyped placement, for a machine that never ran. It also misses a restored authority that signs no new placement, and so puts the old one back in force. |
| The primary tells the owner which placement it is under, as proof that the one between was never in force | Spares the word below in most cases. But the one between can come into force after that signature. |
| Every node refuses a directory that lacks a placement which it has seen | The two machines that matter have seen none, and would serve their own clients. The consortium would split in two. |
| **The authority refuses in any doubt, until a person settles it** | Chosen. It costs one flag at the administrator's desk, and no outage. |

`StaleDirectory` has three signs, each from another witness:

1. **The file system.** `last-signed.txt` has the serial and the creation time of `directory.txt`. A copy has another, even from a tool that keeps times of modification. An inode's number may be reused, and the time of change moves with `chmod`, so neither would do. A higher serial means that a node's directory has been copied in.
2. **The owner's folder.** A placement lists a machine that left after the last placement in force, was not in that one, and would not be asked by the nodes.
3. **The nodes.** `owner place` records the placement under which each was serving.

## What no design can know

If the administrator's machine goes back to a snapshot of its disk, the first sign is missing. So it is on a file system that keeps no time of creation. If the owner then signs nothing, or its folder has gone back too, and both of the peer's machines have, then every witness that is asked agrees with the past.
That is two disks going back together, which [the limits](../docs/limits.md) exclude.
