# B472: `expiring` outgrows its memory when makers' rules depend on the day

- Status: open
- Promises: P74
- Tests: stress/expiring_asks_about_every_day.py, promises/expiring_outgrows_its_memory.py
- Kind: operations
- Symptom: If many makers' own rules read `today` for more than a certificate's last day, `expiring` can end with `limit` although its answer is small. On heaps of 384 MiB, 32,000 such parts and 90 days are too many.
- Workaround: Ask for a shorter period, or give the asked node a larger heap.

## How it showed

In `big-walks` with seeds 930012 and 930013, where about a third of the makers have such rules. The judge calls it `P50 load_blamed`, as it does every `limit`.
The same nodes audit 45,000 parts with `upstream`. No row was wrong.

## Cause

Such a maker is asked for each part's evidence, and for each line of its bill, on each day of the period. One answer of 1,098 rows that did complete shipped 156,014 tuples.
The memory was not profiled. A maker could send only the days on which something differs from the day before.

## What was mended

The two kinds of rule in that run are no longer asked about each day: see [certificates by own rules](../expiring-own-certificates.md). Any other rule that reads `today`, such as a recall from next week, still is.

## What is left

`expiring_asks_about_every_day.py` shows it with one such rule, and there the maker's node ran out. With a like rule, on heaps of 384 MiB, it was the asked node that ran out:

| parts | 13 days | 90 days |
|---|---|---|
| 500 | 23,486 tuples | 141,296 tuples |
| 2,000 | 93,896 tuples | `limit` |
| 8,000 | `limit` | `limit` |

That table is from before the tables kept less on the heap ([B917](B917-portfolio-without-a-product-list-ends-with-limit.md)). Since then, in one run each, 8,000 parts and 90 days completed, and 32,000 ended with `limit` in the form's own memory.

Sending only the changes was not tried. It needs a new derived relation, which makers on 0.2.0 lack. And today a day with no row fails the part, where it would then pass it, so the changes would have to be counted.
