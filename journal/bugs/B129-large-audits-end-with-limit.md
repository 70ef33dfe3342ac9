# B129: a large audit that was complete at 534a749 now ends with `limit`

- Status: mended
- Promises: P27
- Tests: language/large_audit_ends_with_limit.py

## How it showed

A reviewer of the forms' fixes measured the largest audit that completes in a heap of 512 MiB. For `upstream` it fell from 450,000 parts to 80,000, and for
`quantities` from 80,000 to 40,000 ([figures](../dossiers.md#earlier-figures)).

## Cause

The fixes of B26, B27 and B30 bring each part to the origin first, and then ask its maker for evidence and lines, and count both. The origin's site keeps
the part in a table for each of those calls, which comes to about 1,700 bytes where it was 120.

## Fix

[Dossiers](../dossiers.md) mended it: the case passes with its 400,000 parts. The rest of this page tells of the first, partial fix, after which `upstream` completed with 250,000 parts, and ended with `limit` at 300,000.

Each node derives `form__evidence` from a peer's rules, which gives a part's evidence and its count in one call (`EvidenceRules`). That call is the query's continuation, so the origin keeps no table for it.
The count is still an aggregate, which has a value only once the evidence is whole, and it needs no change to any member's rules. A maker that defines this relation itself can still speak only of its own evidence.
Each part still comes to the origin by a way that avoids its maker (B41), and the lines of each bill are fetched and counted as before (B26).
The maker no longer keeps each part's evidence, and a long agenda no longer reserves half as much again as it holds.

What remains: `upstream` had room for 450,000 parts. The maker's node now runs out first, since `source` is followed twice and about four tasks wait there for each part. Taking the newest task first above 16,384 tasks was tried once, and not kept: 400,000 parts still ended with `limit`, but at the origin.
`quantities` is unchanged, and ended with `limit` at 55,000 parts.

## Test

`FormsTest.anAuditTakesUnderAKilobyteOfANodesMemoryForEachPart` ended with `limit` without the change. `aMakerThatDefinesTheFormsOwnRelationSpeaksOnlyOfItsOwnEvidence` and `evidenceThatIsWithheldIsNotGivenUnderAnotherName` guard the new relation.
The case `language/large_audit_ends_with_limit.py` passed with its 250,000 parts. It now has 400,000, with which 534a749 passes, and CI expects it to fail.
The form has a second call that travels again, so B24's case now forges that call's evidence and count, and tells its other lies when the supplier declines the call. None earned a pass.

## Cost

The disclosure log counts a part's count, and the question whether it has a bill, under `evidence`.
A supplier that breaks the protocol can keep the question from the maker of a part that is reached only through that supplier. The part is then a finding, with `no evidence from its maker`.

## Attempts to break it

A reviewer who did not write the fix acted as a dishonest supplier against the new second call, in all four forms, and got no green audit of a bad product but by a lie about the supplier's own facts.

- **With rules,** in the engine's harness. The supplier defined `form__evidence` to borrow an honest maker's evidence, with another arity, privately, and with only a count. It denied `form__has_bill`, exported the form's own `form_row`, asked `source` about a past day,
  passed on odd names and a good part in place of the bad one, and made its status depend on its own count. Each time the bad part or an assembly above it was a finding. With an error in the honest maker's rules, none of that maker's parts passed.
  Lying in `form__is_dated` hid only the supplier's own coming recall.
- **With frames.** `ForgingSupplierTest` answers truly about the supplier's own part, and sends forged evidence and counts, echoed and altered offers, completions and calls, and leaves messages out of its reports. It runs 40 seeds for each form. With the same lies and one more certificate, it held on 600, of which over 500 gave a complete answer.
  B24's case, on real nodes, gave no pass.
- **`LyingSupplierTest` had grown weaker.** It forged evidence only for a goal of six columns, which the form no longer has. It now forges the evidence and its count, and held on 600 seeds.

The reviewer read the changes to B24's case, `large_audit_ends_with_limit.py`, `stale_path_fails_a_query.py`, `FormsTest`, `JudgementTest` and `WhyTest`. They assert what they did. The large audit's case is now larger and expected to fail, so only `FormsTest` guards what was won back.
What the derived relations cost a large program is under [B130](B130-expiring-misses-a-dated-rule.md).
