# B113: three lying nodes get every query refused at an idle node

- Status: mended
- Promises: P52
- Tests: ForecastTest

## How it showed

50 of 50 local queries were refused. This breaks P52 of [the promises](../../acceptance/promises.md).

## Cause

`Forecast` believes what others say about this node's own load.

## Fix

Witnesses are believed about a node only within 10 s of that node's own word that it has a backlog. So they can't have an idle hub taken for full either.
What they say of the origin itself refuses nothing. Its link may really be full, so that only makes it look at its own `Pace`.

## Test

`ForecastTest.noNumberOfWitnessesCanHaveAHubTakenForFullThatHasNotLatelySaidSo` and `whatTheySayOfThisNodeRefusesNothingButIsASignThatItsLinkIsFull`. The case passes.
The second replaces a test that demanded the bug. Two other tests of witnesses now have the hub speak first.

## Cost

In an overload, an origin lets a query through to the hub at least every 10 s, to hear it at first hand. Three nodes can still prolong a hub's real backlog by up to 10 s.

## Attempts to break it

A tester who did not write the fix had three false nodes lie to a real one, 50 times a second each. They said that it was full, that its hub was, or that they and each other were, and they sent a clock that ran slow.
All 150 queries that needed no liar were complete. All 48 that needed a liar were refused, as [SECURITY.md](../../SECURITY.md#limits) says, and the 30 others that followed were complete.
