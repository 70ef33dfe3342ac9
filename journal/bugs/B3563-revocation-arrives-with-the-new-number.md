# B3563: a renumbered part still passes on its revoked certificate, if the revocation comes in the same sync

- Status: mended
- Promises: P158, P366
- Tests: forms/revocation_arrives_with_the_new_number.py

## How it showed

An independent test of the fixes found it at 4a175c79. It gets round the fix of B3204. standard-rules.md says that a new number with a revoked part's place and certificate needs `--allow-withdrawals`.

- **Steps:** DOOR has PIN, which is certified. The next sync has PIN's revocation, and calls it 700123, in the same line, with the same standard and both days.
- **Seen:** exit 0, no warning, and a complete audit with no finding. So it is if PIN also stays listed.
- **Another name of the standard** does the same with a stored revocation: 700123's certificate says `EN 9100` for `AS9100`, with the same days. The standard rules take those for one.
- Each in 3 of 3 runs. Seen once: so does renumbering the assembly too, while the revocation stays under the old number.

## Cause

`WithdrawalCheck.checkRevokedParts` looks for successors only of the `stored` revocations, and not of those that the write brings.
`Successors.byCertificate` compares the standards as texts. `inPlaceOf` looks only in a bill that keeps its number.

## Fix

The revocations that a write brings are checked for successors as the stored ones are. Certificates are matched by their two days, and by any name of the standard.
If the assembly gets a new number too, and the revocation stays, only the certificate is left as a sign. That is not refused, since many parts share one certificate's days.
