# B420: the disclosure log counts calls that the origin never made

- Status: mended
- Promises: P92
- Tests: DisclosuresTest

## How it showed

The same 200 audits logged 210,351 to 210,360 bindings of `source`, depending on the order of messages. The tuples, and the other relations, were the same each time.

## Cause

A site follows a walk among its own peers in the origin's name. It counted a binding each time that it reached a part, and again if a visit for that part had already left the origin.
The origin itself calls a part once. So the count depended on which peers shared a node, and on a race. Nothing that was taken went unlogged.

## The fix

A repeat in the origin's name is not counted. A repeat from any other caller still is, since that member did ask: such totals can differ as more or fewer calls go directly.
