# B1734: an old, true revocation refuses a new supplier

- Status: mended
- Promises: P153, P160
- Tests: audits/old_revocation_refuses_a_new_supplier.py

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. PIN's ISO9001 certificate is revoked, and later leaves the register for one to AS9100. The night that moves PIN to a certified supplier is refused. 0.2.0 and 8402eae0 take it.

## Cause

The mend of B1487 judges a stored revocation again, though it has ended a certificate before.

## Why it was left open at first

Once the old certificate has left the register, nothing shows that the revocation ever ended one. It then looks like the misspelt one of B1487, which would let the part pass on the site's certificate. A mend needs that history to be stored. None was tried.

## Fix

Any revocation ends all cover by sites, so a misspelt one can't let a part pass on a site's certificate, and need not be judged again when one comes. See [the design](../revocations-always-bite.md).
