# B1330: the late renewal of a site certificate is refused if a revoked part has a look-alike

- Status: open
- Promises: P160, P161
- Tests: writes/late_renewal_beside_a_look_alike.py
- Kind: operations
- Symptom: If two parts look alike and one is revoked, renewing a lapsed site certificate needs `--skip-check revocations`.

## How it showed

An independent test of the clients found it at cc548139. DOOR has both `BR-10L` and `BR-101`, and the first is revoked. The site certificate's renewal is loaded a day late, and the whole sync is refused: "spell them alike". On time it is taken, as it is by release 0.2.0.

## Cause

Since the mend of B1190, an escape by an expired certificate excuses nothing, even between two parts that are both in use.
