# B130: `expiring` misses a part that its maker's own rules recall from a coming day

- Status: mended
- Promises: P74
- Tests: FormsTest, FormsModelTest, language/expiring_misses_a_dated_rule.py

## How it showed

A reviewer of [B31](B31-expiring-misses-a-part.md)'s fix gave an honest maker a rule that recalls a part from next week. `expiring` for 90 days did not list the part, and `upstream` failed it a week later.
534a749 does the same. The form says that it lists what will cease to be certified, so this breaks P74 of [the promises](../../acceptance/promises.md).

## Cause

Every peer is asked about today alone. The origin foresees what certificates say, but it never sees a maker's rules.

## Fix

Asking once more for the last day would miss a suspension that ends within the period. So a member whose own rules could matter is asked about every day of it, in the same query and at the same versions.

Each node derives a twin of each of a peer's relations, whose last column takes the place of `today`, also in calls to other peers (`DatedRules`). It also works out one bit: whether anything but the standard rules
makes the peer's `evidence`, `component` or `accepted` depend on the day. A call to another peer counts as such, since that peer's rules are unknown. Only these *dated* members are asked about each day.

A part's last day is the one before it would first fail. If the origin is dated, what it accepts on each day counts too. An assembly whose bill changes within the period is listed, since its later lines have not been audited.
The coming days' rows are not counted, so in an incomplete answer every part of a dated maker is listed.

## Test

`FormsTest.aPartExpiresOnTheDayThatADatedRuleFailsIt` has seven rules, among them a one-day suspension and a regulator's recall. Without the fix none of them listed the part, and the tests of a dropped standard, a changed bill and an unreadable day failed too.
`FormsModelTest` now suspends a part for one day in each consortium; 400 seeds pass. `askingAboutAnotherDayGetsRoundNoExportOrMode` guards the twins. The case `expiring_misses_a_dated_rule.py` passes unchanged.

## Cost

Under the standard rules, one more call for each maker. A dated maker gets one call for each of its parts and each day, and a second for an assembly, so a long period over many such parts can end with `limit`. With 512 MiB of heap, 90 days of 3,000 such parts were complete in 3 s, and shipped 840,000 tuples.

Whoever may read a member's `accepted` can learn whether it is dated. A relation with 64 columns, or a name of over 241 characters, has no twin, so an audit that needs one ends with `unknown_relation`.

## Attempts to break it

A reviewer who did not write the fix asked `expiring` about 30 programs with dated rules, and made 62 calls of derived relations, in the engine's harness. No call got round an export, an `.export … to` or a mode, and each that was answered was in the disclosure log.
Withdrawing an export ends an open call of its twin, and of `form__evidence` (`SiteLeaseTest`). By reading, a twin always has a mode, so it takes part in paths only where its peer has opted in. A walk logged it under the derived name, which is mended and has no test.

Three things broke, and are mended.

- **Rules that an audit never reads could fail it.** The first `form__` call derived a twin of every relation, and read all the rules again. With about 1 MiB of legal rules, `upstream` ended with `limit`, and with two of eight shapes it did so each time.
  Twins are now derived only when one is called, and only for relations that could be called. The derived relations are planned on top of the written ones (`FormsTest.rulesThatAnAuditNeverReadsCostItNoMoreThanTheyCostAnyQuery`).
- **They kept much memory.** Any member's call made such a program keep up to 200 MB more, and two more caches of plans. Now only a call of a twin adds much, at most 67 MB for those shapes, and the caches are shared.
  The twins count as part of their program, but the planners' tables of relations do not. An `as_of` version in which an undated relation was still private has no twin of it.
- **Evidence that conflicts from a coming day was not foreseen.** A later day's rows are now checked against their count, as today's are (`FormsTest.aPartExpiresOnTheDayThatItsEvidenceBeginsToConflict`).

A dated `bom`, `component` or `outside` gets the assembly listed. Three other kinds of dated rule got nothing listed, which is [B150](B150-expiring-misses-dated-sources.md).
