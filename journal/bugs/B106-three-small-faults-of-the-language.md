# B106: an over-long fact is installed, a legal rule ends with `limit`, and U+2028 breaks a form

- Status: mended
- Promises: P50, P67, P68
- Tests: LimitsTest, BodyOrderTest, FormsTest

## How it showed

A fact of 40 KiB was installed in a program. A rule of 200 calls always ended with `limit`, over two facts. U+2028 before `?-` in a form's value gave 400. This breaks P50, P67, P68 of [the promises](../../acceptance/promises.md).

## Cause

`ClauseReader` does not check a fact's size. Nested refinements use up the plan's fuel (as in B55). `Form` splits its text at any Unicode line end.

## Fix

New rules and queries are refused with `too_large` if the constants of a fact or a head are more than a row may hold. Stored rules are not checked, so a store, log or backup with such a fact still opens, as [B10](B10-refused-rules-were-taken-for-damage.md) requires.
The fix of B55 lets a rule of 256 calls be planned. `Form` had already come to split its text only at line feeds; its comments now end only there too.

## Test

`LimitsTest.aFactThatIsTooLongIsRefusedInNewTextButStillReadFromAStore` and `BodyOrderTest.aRuleWithAsManyCallsAsAreAllowedIsAnswered` failed without the fix.
`FormsTest.noLineEndInAValueChangesAFormsShape` passed before it as well. The case `small_promises.py` passes unchanged.

## Cost

A member whose installed rules hold such a fact must remove it the next time that it installs rules.

## Attempts to break it

A reviewer who did not write the fix installed over-long rows on a real node: as a fact, in a rule's head and in letters of two bytes. Each was refused. One that a rule computes ended with `evaluation_error`, and one of 32,000 bytes was answered.
Three forms took part numbers with U+2028, U+2029, a vertical tab, a form feed, a line feed and format characters.
