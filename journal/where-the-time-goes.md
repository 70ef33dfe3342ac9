# Where the time goes at full size

## The questions

These were written before the machines were borrowed. [The last run](pulled-walks-at-full-size.md) did not record what each machine did, and its night was not traced.

1. Of a cold audit's wait at 40 ms, how much is round trips, and how much is computing or queueing? Which machines fill first, and with what?
2. Which machines finish a load and a night last, and why?
3. What do visits, probes and one walk for the night change, on the same machines and data?

One machine can't answer these: it has no slow hosts, its packets are cheap, and its facts fit in memory. A smaller cluster hides the fan-out.
