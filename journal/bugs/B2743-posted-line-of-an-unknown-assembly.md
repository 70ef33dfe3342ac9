# B2743: a posted line under an unknown assembly is in no audit

- Status: open
- Promises: P160
- Tests: files/posted_line_of_an_unknown_assembly.py
- Kind: false-pass
- Symptom: If `POST /facts` gives a line of a bill under a name that resembles none of your parts, the assembly that was meant passes without it. The reply warns, and `peerlog status` fails until it is mended.
- Workaround: Treat a reply's `warnings` as errors, or write bills with `sync` or `load`, which refuse the line.

## Why it is open

It is what [B2300](B2300-stray-line-of-a-bill-is-only-warned-of.md) left. The write can't be refused: facts may come in any order, and two conformance checks save such lines.
To fail every audit of the peer while it has one would mend it. But the interface says exactly when a part is `certified`, and nothing says which assembly was meant.
