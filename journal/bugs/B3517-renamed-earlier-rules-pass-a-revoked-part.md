# B3517: earlier standard rules with a renamed relation still pass a revoked part

- Status: mended
- Promises: P140, P150
- Tests: EarlierRulesTest, files/renamed_earlier_rules_pass_a_revoked_part.py

## How it showed

An independent test of the fix of [B2885](B2885-earlier-rules-pass-a-revoked-part.md) tried 16 edits of the earlier rules at 4a175c79, and these two passed revoked parts. It kept no case.

## Cause

The node [amends earlier rules](../earlier-rules-judge-as-the-present.md) by their names. With another name the update did not fit, and nor did the cautious rules, which read `basis` and `revoked`. The program was then used as it was written, in silence.

## Fix

`RenamedRelations` goes down from `evidence`, pairs each standard rule with one that differs only in names, and so learns what the member calls each relation. The amendment is made with those names.
If the cautious rules still do not fit, as where `basis` has another column, a last rule needs only the table of revocations, and makes a finding of each part in it, lifted or not.

It costs only the parsing of a program, and the present rules are recognised first. A table that no rule under `evidence` reads can't be followed: 0.4.0's rules with another name for `former_revocation` get the cautious ones, as before.
`EarlierRulesTest` renames half of each release's private relations at random, and expects the present rows. Without the fix, it failed on all 15 seeds.
