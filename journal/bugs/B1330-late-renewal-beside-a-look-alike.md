# B1330: the late renewal of a site certificate is refused if a revoked part has a look-alike

- Status: mended
- Promises: P160, P161
- Tests: RevocationNightsTest

## How it showed

An independent test of the clients found it at cc548139. DOOR has both `BR-10L` and `BR-101`, and the first is revoked. The site certificate's renewal is loaded a day late, and the whole sync is refused: "spell them alike". On time it is taken, as it is by release 0.2.0.

## Cause

Since the mend of B1190, an escape by an expired certificate excuses nothing, even between two parts that are both in use.

## Fix

While both parts are in use, an expired certificate is judged too, and so excuses its renewal. A second spelling is refused on the night that it comes into use. If the revocation's day falls after the lapse, the renewal is still refused.
