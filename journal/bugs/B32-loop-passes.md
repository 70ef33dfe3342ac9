# B32: a bill that only leads round a loop passes

- Status: mended
- Promises: P72
- Tests: FormsTest

## How it showed

Two resellers each named the other for the same bolt. The audit had no findings, and no row was raw.

## Cause

The origin had no edges, so it could not tell where a bill leads.

## Fix

With the lines of B26, `form.Bills` marks the parts that lead to something raw, or to a part that is already a finding for having no bill. Any other part is a finding, also in an incomplete audit, where the unread part might close a loop.
The product itself is exempt, since the loop below it is reported, and it must be able to pass while a supplier can't be read. A loop passes if it takes in something raw, or if one of its parts is also listed in `raw`.

## Test

`FormsTest.aBillThatLeadsOnlyRoundALoopIsAFindingAlsoWhileTheLoopCannotBeSeen` saw `certified` without the fix, and `aRealLoopPassesIfItTakesInSomethingRawOrHasARawPart` holds the other side. The case `bill_that_is_only_a_loop_passes.py` passes unchanged.
The generated consortium's recycling loops take in nothing else, so under the standard rules one part of each is now listed in `raw`. `KeelworksIT` expects them to pass, with the checker of 534a749.

## Cost

One linear pass at the verdict; see [B26](B26-supplier-hides-a-part.md#cost). In an incomplete audit, an assembly whose every way down ends at an unread maker is a finding too.

## Attempts to break it

A reviewer who did not write the fix found that the benchmark's checker had been changed to expect findings for the generated recycling loops. The rule is right: a ring that takes in nothing can't be told from resellers that name each other.
The data was wrong, since it never said where the material comes from. One part of each loop is now listed in `raw`, and the checker is again that of 534a749. Without those facts, `KeelworksIT` saw wrong answers. `FactsTest` holds all other generated facts to their old checksum.
A supplier whose bill was only a line to itself, or that said `bill and raw` and passed nothing on, got a finding.
