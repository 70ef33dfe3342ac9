# B733: `POST /import` checks no names

- Status: mended
- Promises: P160, P178
- Tests: writes/post_import_checks_no_names.py

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

LEAF is revoked, under a site certificate. Import DOOR over HTTP, with a no-break space after LEAF, which the command refuses. It gets 200, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

Only the command line checks them (BillOfMaterials.java:200). ImportRoute.java:92 saves with none of the load's checks. Run them there.

## Fix

An import is a load whose rows a plan gives, so it passes the one gate, with its check of names.
