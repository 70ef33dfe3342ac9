# A rebuilt primary checks its replica

`replication.EntryCodes` and `RebuildCheck` have the rule.

## The problem

A primary that had lost its data believed whatever facts its replica sent, if their versions and epochs were right. The replica is often on another company's machine ([B605](bugs/B605-rebuild-believes-forged-facts.md)).

## The options

| option | outcome |
|---|---|
| A code over each entry's payload | Not built. The sender can choose a checkpoint, which has no entries. |
| A sum of all events ever written | Not built. Sweeps drop events, and a sender that may say what it has dropped can say anything. |
| A sum of the facts, in the primary's note | Not built. The note is not synced, so it can be of another version than the replica has. |
| **A keyed sum of the rules and facts, hidden in each entry's code** | Chosen. Every release already keeps those 64 bits, so there is no new format, and a replica of 0.2.0 can be checked too. |

Half of the code still proves the place. The other half has 32 bits of the sum, which the primary brings up to date with each write. It looks up each row of a small write, and trusts a large one to list only changes.

A primary that made the last write, or is shown its own code, checks all that it takes: [each entry](bugs/B1703-old-primary-without-room-for-a-checkpoint.md) before it appends it, or every index of a checkpoint before it replaces its store. If the sum differs, or the code is not its own, it changes nothing, and its status prints the command by which the owner can believe the replica all the same. With three copies it turns to the other replica.

A forgery passes once in about two billion tries. Each try but the first is a whole transfer, while the peer takes no writes.

## What was wrong at first

- A replica could switch the check off, by claiming a placement that the directory had lost, or by naming a place that the owner had signed for long before. Nothing that it says now counts, and a signature counts once.
- A node that was given a new key went on making codes with the old one until it restarted, and would then have disowned its last write. The key now changes with the placement.

## What it costs

- A load of 2 million facts cost the primary 20 s of CPU, both with this and at 8402eae0. That is one run each, side by side on a busy machine. Small writes, which look each row up, were not measured.
- An emptied primary gets the whole store, even where the log would do. So did one on an old disk at first, and it [needed room for it](bugs/B1703-old-primary-without-room-for-a-checkpoint.md).
- The first write after an upgrade, a new key or a new primary reads every fact once.
- A primary that goes back to 0.2.0 does not know its newer codes, and so believes its replica until its next write. On an old disk it [refuses them](bugs/B1701-primary-goes-back-to-before-its-upgrade.md).

## What is left

**A primary with another key** had no secret that the host lacked. It now [gets the key from the owner](handing-over-code-keys.md).

**Earlier versions** ([B2180](bugs/B2180-rebuild-believes-an-altered-past.md)). A primary now [checks those that it wrote](primarys-own-codes.md). For a new one, a host can alter or drop them, and keep the latest right. The latest facts are not at risk, and `peerlog verify` shows an altered answer.
