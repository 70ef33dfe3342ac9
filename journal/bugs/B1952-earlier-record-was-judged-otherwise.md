# B1952: a record of 0.2.0 does not verify if a part is now judged otherwise

- Status: open
- Promises: P45, P98
- Tests: operations/earlier_record_was_judged_otherwise.py
- Kind: operations
- Symptom: `verify` says DIFFERENT of an honest record of 0.2.0 if this release judges one of its parts otherwise. That takes a non-member's part whose bill only loops or names only itself, or a number that its maker both supplies and buys from a non-member.
- Workaround: Check its signature with `verify --offline`, and audit again.

## How it showed

While [B1950](B1950-earlier-record-lacks-a-note.md) was traced, 150 random products of two members were asked for in all six forms under 0.2.0, and again after the upgrade, under the same rules. Their bills had loops, lines that name their own assembly, waivers and non-members.

| what differed | `verify` |
|---|---|
| further reasons in `Status` or `Note` | leaves them out |
| a vouched part whose bill only loops is now a finding | differs, since the record passed it wrongly |
| `its maker buys this number from a non-member` is now said of more assemblies | differs, since the record lacks that finding |
| it is no longer said of a bought part whose only line names itself, nor does `where-used` doubt that part | differs, since the record has a needless finding |

`quantities` gave the same rows. No line had a divisor, and none was for a later day.

## Cause

`verify` asks the form again, and a form is judged by the node's release.

## Why it is open

Only the judge of 0.2.0 gives those rows. To keep it would be to call a record verified that passes a part wrongly.
