# The owner hands the key of the codes to the next primary

`trust.KeyHandover` says who gets which key, `KeyWrapping` has the cryptography, and `replication.RebuildCheck` the rule.

## The problem

[A rebuilt primary checks its replica](checked-rebuilds.md) with a secret of its own node. A primary on a new machine, or with a new key, had none, and believed any facts ([B605](bugs/B605-rebuild-believes-forged-facts.md)). On real nodes of 0.3.0 it answered `complete` with a row that the host had put in.

## The invariant

A primary whose placement requires codes takes from a replica only the rules and facts that one of the peer's primaries had at that place. A forgery passes once in about two billion transfers.
A placement requires codes only if the owner knows that the last write has one which the primary can check, so an honest replica passes.

## The options

| option | outcome |
|---|---|
| The primary signs a public hash of each version | The design that was proposed, and not built. On a busy machine, one signature cost the JDK 0.30 to 0.37 ms of CPU with P-256, and 1.1 to 1.2 ms with Ed25519, where a whole write may cost 0.8 ms. A lone small write has no batch to share it with. A public sum must resist chosen edits, so it needs some 2 KiB of hash for each fact. A replica must store the signature with the entry, which one of 0.3.0 can't. And the owner still has to say that it is required. |
| Sign now and then | The host could forge all since the last signature, or the new primary would have to give up acknowledged writes. |
| A hash chain of entries, or one-time tokens | A checkpoint has no entries. A token binds no contents once it is shown. |
| "Required from version N" | Unsound, for signatures too: the host offers version N - 1, with any facts. The demand must cover every state. |
| One secret for the peer's life | A former primary that becomes a replica could write for ever. |
| A chain of keys, each giving the one before | One item would do, but a restored owner's folder would give two primaries the same link. |
| A key from ECDH of the owner and the node, with nothing in the placement | The upgrade itself would change the codes, and so repeat [B1701](bugs/B1701-primary-goes-back-to-before-its-upgrade.md). The owner would also have to keep the former primaries' public keys. |
| **The owner derives a key for each node, and wraps it in the placement** | Chosen. The sum stays keyed, so a plain sum is safe. Entries, frames, stores and backups are as they were, and a replica of 0.3.0 is checked too. |

A small write costs the primary one more HMAC, which took 0.5 µs by itself, and a replica one more to tell that the code is not its own. A new primary reads every fact once, and gets a checkpoint where the log would have done.

## The details

- **The form.** Every member's node and the administrator's tools read each placement, and 0.3.0 refuses a new field. It takes any items in the list of complete copies, and ignores keys that no node has. So the keys go there, with negative times. The case runs that against a replica and an authority of 0.3.0.
- **When it is required.** From a peer's first placement, if that has keys. Otherwise once `owner place` has heard the primary say that its last write has such a code. If a primary says that it has not, as after going back to 0.3.0, the demand ends until it does. A replica is not asked.
- **Which former keys.** Those of the primaries since the last that was heard to write, up to three. Beyond that the demand ends, since dropping one could refuse an honest replica.
- **A new peer's first primary** demands nothing until it knows of a write, so that any backup may be restored at either node.

## Wrong guesses

- At first `--go-on-from` excused any state, as it does for an emptied primary. But a host that edits its store restarts, and the roll call then needs that very option, so the check would never have run. It now excuses nothing in the placement that changes the primary. A separate option was considered, and would have broken the documented step.
- Only the primary was to get a key. But a former primary would then take its own unconfirmed write for one that it had been sent, so each node gets its own.
- A former primary was to be listed by its fingerprint. An authority of 0.3.0 would take that for a complete copy, so it is a hash of it.
- `owner place` warned only in the placement that began the doubt. The case signed twice before the first was in force, and was left unprotected with no word. It now warns each time.

## What is left

- [Earlier versions](bugs/B2180-rebuild-believes-an-altered-past.md), and [writes that are left out](../docs/limits.md#data-can-be-lost).
- A new owner can't derive the old keys. Until the next write, even the same primary believes its replica if it loses its data. Under 0.3.0 it did not.
- A primary that goes back to 0.3.0 under a placement with keys does not know its last codes, as in B1701. If it then writes and is lost, its successor needs one more signature.
- That a peer began with keys is the directory's word, until the owner has heard its primary once. An administrator could deny that, together with the host.
