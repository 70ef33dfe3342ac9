# B118: admission misses its bounds in the load simulation

- Status: open
- Promises: P49, P52, P54
- Tests: LoadTest, AdmissionsTest
- Kind: overload
- Symptom: In a surge over hundreds of origins, or of very large queries, some admitted queries get 429 late. A flood of costly queries slows the other tokens of a one-core node.
- Workaround: Limit how many queries each client has in flight, and honour `Retry-After`.

## How it showed

On seed 112, a member that lies gets 16 of 1,500 audits refused. On seed 214, 6 of 385 admitted audits miss at a small origin. On seed 9016, 6 of 817 miss beside a flood. Bursts, surges and new JVMs miss on most seeds, and 4 of 510 runs of `LoadMatrixTest` missed. This breaks P49, P52, P54 of [the promises](../../acceptance/promises.md).

## Cause

Admission predicts from what one origin has seen, and lets a query stay when it is unsure (B109). Each marked test gives its own cause, and [the note on admission](../admission.md#known-limits) has the figures.

## Fix

Bursts on 12 nodes meet their bound since admission [fails closed](../admission.md#failing-closed). The price is that a burst which just fits is partly refused, and that test is now marked too.
So is a tenfold overload of 400 nodes on seed 116, in which none misses, but goodput is 179 a second where over 180 is needed. It is 194 without the new rules, and was 201 with them before a change to `LinkDelay`.
Bursts on 400 nodes and surges still miss, since each origin has no more of them than a light load may leave there by chance. Only a sum over all origins would show them, and nodes exchange none. That has not been tried, so these misses are not shown to be unavoidable.
The same note has the conditions under which the bounds held. A threefold overload of 40 nodes is marked as the cost of [B210](B210-flood-under-many-tokens.md).

## Test

The tests in `LoadTest` and `AdmissionQueueTest` that are marked `@KnownBug(id = "B118")` show it. They run with `-Pfull`.

Seeds 214 and 9016 pass since [B25](B25-replica-host-falsifies-audit.md) was mended, and are ordinary tests now.

## Booking

With [booking](../booking.md), bursts that fit are served, and overloads and the lying member meet their bounds as rates over new seeds. That note has what still fails, and what was tried.

A flood with a new name for each query gets nothing refused at other origins, since a member's new tokens share one cap. None of about 11,900 audits was, on the test's three seeds and nine others, six of them new. So that test must pass.
