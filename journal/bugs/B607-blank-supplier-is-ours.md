# B607: a component with a blank supplier becomes the importer's own, and is certified

- Status: mended
- Promises: P72, P174, P178
- Tests: MisreadDocumentTest, SpdxBillTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Import a CycloneDX component with `"supplier": {"name": ""}`. The importer's site certificate covers it, and the audit passes. Shown in 3 of 3 runs; the control passes. Admitted: a progress report.

## Cause

CycloneDxDocument.java:296 takes a blank name for none. Fix: refuse a supplier that is present but blank. SPDX's `NOASSERTION` was not tried.

## Fix

A company that is present but blank, or `NOASSERTION`, needs `--skip-check makers` wherever the part could pass: if it gets a bill, is called empty, or would inherit a non-member. A part that is only named is a finding anyway, so flat SPDX lists need no option.
