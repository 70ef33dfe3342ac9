# B1770: a light load is refused after a brief crowd

- Status: mended
- Promises: P52, P132
- Tests: overload/light_load_after_a_brief_crowd.py

## How it showed

An independent test of [admission in a surge](../surges.md) found it. Four members ask a one-core node twelve queries at once, each second. Each needs about 25 ms and allows 5 s.
Two seconds before the first burst, 80 larger queries come within 0.2 s, and all of those have their reply within a second.

| build | light queries refused, of 216 | the last refusal, after the crowd came | refused in the case, of 96 |
|---|---|---|---|
| 8402eae0 | 0, 0 | | 0 |
| with `Surge` | 154, 154 | 15 s | 88 |
| the same, if its own refusals do not prolong a surge | 22 | 3 s | 0 |

With no crowd, no build refused any. When the light queries came at random times, `Surge` refused 7 of 72, the last after 3.1 s, and 8402eae0 none.

## Cause

A surge admits only as many such queries as there are workers, and three tenths of the last second's answers. Its refusals keep those answers few, so it admits about one query of each burst.
`Surge.refused` lets these refusals prolong the surge if the workers were busy for one review of the book, about 50 ms, in the last 3 s. This load meets that test.

The case starts counting 6 s after the crowd, so it does not show the refusals of a surge's first 3 s.

## Fix

The change was undone, since even without that prolonging it refused light queries.
