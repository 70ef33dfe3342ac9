# B215: one token's volley of sites got another member's audit refused

- Status: mended
- Promises: P54
- Tests: RunQueueTest

## How it showed

`AbuseIT` failed in CI once it had six cores again, and in two of four runs on three. Each time, one honest audit got a prompt 429 during a hostile member's frames. This breaks P54 of [the promises](../../acceptance/promises.md).

## Cause

A build that logged each refusal showed 634 sites of one token in a worker's queue, which was reported as a backlog of 22 s. A token that fills the queue was made heavy only when it opened another site after the queue had lasted. This volley had all come before that.

## Fix

The worker remembers who last filled its queue, and makes that token heavy as soon as the backlog lasts. Its sites then stand aside, and count against nobody else.

## Test

`RunQueueTest.oneTokensVolleyIsNotEveryonesBacklogWhetherItGoesOnOrNot` fails without the fix. It replaces a test that demanded the backlog until the token sent more. Three fixtures of that class had built their backlog from such a volley. They now use many askers, or 31 sites, and assert what they did.

## Cost

A burst that all comes under one token has a fifth of a worker while others want it.

## Attempts to break it

A tester sent volleys of 600 queries of 20 ms to one supplier, on four real nodes that shared two cores. Two other members each asked eight small queries a second, one at the volley's origin and one elsewhere.
With the volley under one token or three, twice each, none of their 256 queries was refused. The slowest took 2.7 s. A volley under 100 tokens shows [B210](B210-flood-under-many-tokens.md).
