# A revocation always bites

## The problem

Five open bugs let a revoked part pass (B2030, B2031, B1876, B1877, B1899), and two refused honest nights (B1992, B1734). The gate had ten classes for revocations.
Each compared one write with the facts just before it, so each mend left a hole that took two writes. `--allow-removals`, which mass renewals taught owners to give every night, also let revocations go (B2042).

## What was chosen

**The rules do more, so that the gate guesses less.**

- Any revocation ends all of a part's cover by sites. A misspelt standard then can't let a site's certificate through, which removed the cause of B1734.
- A revocation that is not lifted is the first reason in a status. One rule replaces two. An auditor of release 0.3.0 sees it too.

**One invariant, over any series of writes:** no write frees a part of a revocation that still counts, under any of its numbers, except by a really new certificate or with `allow_withdrawals`. `WithdrawalCheck` holds it, in place of `LiftedRevocationCheck`.
It needs three things from earlier writes, which the node keeps in ordinary tables of the standard rules, so they are replicated, backed up and saved in the write's own version:

| table | written when | read when |
|---|---|---|
| `former_revocation` | a revocation leaves with its part | the part is added again |
| `former_certificate` | a revoked, unexpired certificate leaves the register | the part's certificates change |
| `former_number` | an upload's table of parts gives a revoked number | the buyer's number is added |

They are read by key, for the numbers that a write adds. Only an upload with a table of parts reads one whole.

`RevocationHistoriesTest` sends 300 random writes for each seed, and compares with a model that forgets nothing. Its first run failed 4 of 6 seeds: a revocation left under the buyer's number, and the part came back under the maker's. No listed bug had that.

## Options that were rejected

- **Let the kept rows end certificates in the rules.** No refusal would be needed, but a part would be revoked by a row that its owner had removed and can't see in any file.
- **Refuse to drop a revoked certificate** (B1876), which needs no history. A register that exports only valid certificates would be refused on the night after every revocation.
- **Keep letting a revocation go once its certificate has expired or gone.** The status would turn from `revoked` to `expired`, which a buyer's waiver may accept.
- **Read `AS9100D` as `AS9100`** (B2045). In the rules it costs every audit a test for each certificate. In the load it guesses from a value, and `sync` would not store what the file has. So the load names it, with the standard that may be meant. It was first refused. That stopped nights which 0.3.0 takes, with their revocations, for a row that passes nothing, and the case of B1522 showed a sound use: the certificates come before the rules that accept them.
- **Checks as Datalog rules with no rows.** They compare two states, and a rule sees one. Not built.
- **Delete `LeftBehindRevocationCheck`,** and rely on `former_number`. A peer that keeps the rules of 0.3.0 has no such table, and one that has just upgraded has it empty, so both would lose a guard.

## A wrong guess

"A revocation that ends something is no slip" stopped being true once any standard ends a site's cover: `AS9010` ends that, and leaves the part's own certificate. It must end one to its own standard, or all that hold on its day.

The history first outlived even a `POST /facts` that removed every row. A conformance check then could not install other rules, since `former_revocation` "still has facts" that nobody had written. Such a write now clears it. Empty files do not, since a failed export looks the same.

## What it did not do

It did not shrink the code for revocations. The history costs more lines than the simpler checks save. The checks of spelling (`EscapedRevocations`, `LookAlikes`) answer another question, and stay.
