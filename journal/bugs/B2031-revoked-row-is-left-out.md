# B2031: a certificate that the register calls revoked is left out, and the site's covers the part

- Status: mended
- Promises: P157, P140
- Tests: SlipGateTest

## How it showed

A row had the `Status` `Revoked`. With `only { Status = [Valid] }` it was left out, and its part passed under the site's certificate.

## Cause

A row that is left out revokes nothing.

## Fix

The reader tells the node the parts whose unexpired certificates it left out. The gate refuses the load if such a part would still be covered, and advises a section for `revoked`.
