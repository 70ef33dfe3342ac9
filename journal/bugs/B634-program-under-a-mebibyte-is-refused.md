# B634: a program well under 1 MiB is refused

- Status: open
- Promises: P67
- Tests: caveats/program_under_a_mebibyte_is_refused.py
- Kind: operations
- Symptom: A program well under 1 MiB is refused.
- Workaround: Keep facts in a declared relation, and not among the rules.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A program of 30,000 constant facts, 428 KiB, gets 413. I5 allows 1 MiB. Shown in 3 of 3 runs; the control passes. Admitted: language.

## Cause

A parsed program may take 8 MiB, or about 120,000 tokens. Fix: size that bound for the densest 1 MiB, or keep constant facts packed.

## Why the bound was not raised

Three programs of 1 MiB were read, and the heap was measured after a full collection:

| statements | counted, MiB | held, MiB |
|---|---|---|
| `ok("P-123").` | 24 | 9 |
| `p(1).` | 65 | 16 |
| `q():-p(_,_,…).`, with 16 columns | 64 | 25 |

- A replica of 0.2.0 refuses a log entry whose rules count over 16 MiB (`Programs.MOST_BYTES`). A newer primary that saved one would have a log that its partner can't follow. So the bound can pass 16 MiB only with a wire and disk format of its own.
- A program is outside every budget, and a replica's host can't refuse it. At 25 MiB each, with up to 34 MiB of plans, a few hosted peers would end a node that has 512 MiB. Packing constant facts would not help the third program.

A bound of 16 MiB would pass the case, and still refuse 1 MiB of the same facts. A real fix keeps the text, and reads relations on demand into a bounded cache. That was not tried.
