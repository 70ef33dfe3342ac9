# A simulation of tokens

## The problem

`Keyrings` is a second replication protocol, with its own idea of who has held a peer. About twenty of its bugs were found by hand. The plan was to [carry its lists on the roll call](roll-call.md#what-did-not-go), and to write a simulation first.

## What was built

`TokenSimulation` runs the real `Keyrings`, files and rules of the authority on one thread. `Keyrings` is given its thread for that, and was split into `ListOffers`, `FormerLists` and `Terms`.

At first 32 of 456 seeds failed. That was [B461](bugs/B461-left-over-list-revives-a-token.md), which revives a revoked token with no fault at all, and
[B462](bugs/B462-replicas-list-passes-for-the-primarys.md), [B463](bugs/B463-second-signature-loses-the-tokens.md) and [B464](bugs/B464-emptied-survivor-amid-two-moves-loses-tokens.md), which lose tokens. Each needs a second placement before the first has settled. The first three are mended.

With those mended, one of 2,022 seeds failed, which was the second form of B463.

One alarm was false. The simulated owner made a token at a primary that was in doubt, which is the documented way to give the others up.

It draws no liar, no third copy, no removal and no machine that goes back with its own folder. A model stands in for the roll call.

## Why the lists are still not on the roll call

Those four bugs argue for it: each is an inference from a left-over record. But it could not be shown to be safe.

- **The roll call believes every listed key, and tokens must not.** A false answer about a log can only cause a wait. A union of former primaries' lists lets any host that was ever the primary, or a thief with its key, add an owner's token.
  `Takeover` exists to bound that belief to one key and one exchange, so it would stay, and it is most of what goes wrong.
- **The roll call ends once, and needs both copies.** A revocation must work with the primary alone, and reach the replica whenever that returns. So `ListOffers` stays too. Only `FormerReplicas`, `AwaitedCopies` and part of `FormerLists` would go, about 300 lines, and a stamp for the two token folders would come.
- **The simulation has no liar,** so it could not judge the part that would change most.

[B224](bugs) stays open for the reason that its file gives: the only machine with the lost tokens has a key that may have been stolen.

The next step is a hostile former primary in the simulation. Then give each signed list the stamp of its placement and a counter, so that a list's age is a fact, and not an inference.
