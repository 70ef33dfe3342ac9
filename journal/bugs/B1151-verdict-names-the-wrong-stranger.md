# B1151: a verdict quotes a private name, and withholds a public one

- Status: mended
- Promises: P78, P138
- Tests: ExposureTest, access/verdict_names_the_wrong_stranger.py

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

With `vetted(P) :- contract(P, S), check(S, P).` and an exported `check(S, P) :- certified@S(P).`, a rival's verdict names the private supplier. And one private rule that calls `source@S` with a secret `S`, even if nothing uses it, makes every audit blame acme in place of a mistyped supplier in its public bill.

## Cause

`Exposure` took a name in an exported head for the caller's own, and kept its result by the called relation alone.

## Fix

`Exposure` follows a secret into the local relations that it is passed to, and judges only the rules under the calling relation. A name that a rule hands to another member is that member's to show.
