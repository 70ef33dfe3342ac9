# A failure travels as an answer does

## The problem

The ledger had one number for failures: the deepest level at which any call had failed. No wait above that level was ever released.
That is safe, and far too wide. One silent certifier, or one maker with secret bills, withheld every count of a portfolio, at every peer (B3005, B3014, B3101).
Which counts had come by then was a race, so two fresh answers differed, and the form check had been loosened for that.

## Options

Only the last was built. The others have no figures.

| option | against |
|---|---|
| Write the forms with no aggregates | A count is how a form tells a whole bill from a partial one. Members' own rules have negations too |
| Let the origin's site [inquire](negation.md#a-release-is-verified), as other sites do | An inquiry is about a whole site. Two peers on one node, or two parts of one maker, would still share their fate |
| Have the origin keep a graph of who called whom | It would learn every peer's private calls, and the reports would grow with the bindings |
| **Tell the return address, with the binding's tag** | One more kind of entry. A caller learns that its callee's answer is short, though not why |

## How it works

"This may be short" is treated as one more answer. It takes the way that answers take, so it is dropped as a repeat where they are, and a release waits for it as for them. The ledger and the inquiries needed no change.

- A call that is refused, or whose peer is out of reach, and a rule that meets an error, tell the return address. The reason goes to the origin at level 0, where it holds up nothing.
- A `JoinTable` fails the subgoals that are parked on that seed, and they tell their own callers. A `CallGraph` marks all that leads to the vertex, and so keeps its edges upwards while it is below a wait.
- An `AwaitTable` only notes it. At the release it gives up that seed, unless an answer has refuted it by then. To give up at once would make the rows depend on which came first.

A node of 0.4.0 can't be told. Then the failure is reported at its own level, and holds up all waits above it, as before. So it is while a site has no link to the origin yet, since it can't know that release. The forms' makers always have one.

A liar could send the entry and report no failure, which would take a row out of a complete answer. So the site that hears it reports that too. The origin shows that report only if nothing else is missing.

## What checks it

`FailedCallsTest` builds 150 random graphs with loops, three ways of recursing and five ways of failing, and delivers frames in random order. A plain search says which counts and negations rest on no failure, and each answer must have exactly those rows. It fails on its first seed without the change.
The simulation checks the other direction, that no row of an incomplete answer rests on a failure.

## What is left

A form sees that a count has not come, but not which peer it lacks (B3232). A peer that is slow, and not yet out of reach, still holds up every wait above it.
