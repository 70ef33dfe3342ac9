# B133: an origin gives another peer's call the answers of any link

- Status: mended
- Promises: P78
- Tests: PathPrivacyTest

## How it showed

It was found by reading, while B68 was mended. Under `shown(classified) :- risk@b(10, R), R != recalled.`, an origin read `classified`, although that call has no such answer. This breaks P78 of [the promises](../../acceptance/promises.md).

## Cause

Once a site's call had met a path, the site started whichever links the origin named, under that call's tag. Only the origin had checked that the call leads to them.

## Fix

Only a call that answers to the origin's node gets a hint, and no other site takes one. So an origin can falsify only its own calls.

## Test

`PathPrivacyTest.anOriginCannotGiveAnotherPeersCallTheAnswersOfOtherLinks` read the secret without the fix.

## Cost

A loop whose answers a rule joins at another node than the origin's is followed hop by hop. The audits answer to the origin, and are not affected.

## Attempts to break it

A reviewer who did not write the fix, as the origin, sent the keeper a hint of its own and then a start, sent the links' node starts under the keeper's address and true tag, and forwarded another binding under that address with a guessed tag. None read the secret.

**The simulation now meets paths less often.** In the 120 seeds of `SimulationTest`, 23 start links where 25 did at 534a749, and 45 complete queries do where 58 did. Below a negation or an aggregate it is 4 where it was 23.
The planted bug "a loop that is mapped while broken" is caught at seed 59 at 534a749. Here two runs were stopped for lack of time without catching it, after 1.5 and 3 minutes of processor time. A third passed the first 460 seeds.
`CandidateTest.aLoopThatIsFoundBrokenGivesANewSuccessorNoOldOnesId` now fails with that bug in place, whatever the seeds meet.

## With tickets

[Tickets](../path-tickets.md) have replaced that fix, and its cost. The site of the return address opens the replies itself, and they are sealed from the origin. The test's origin has every link's key.
