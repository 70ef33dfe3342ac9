# B2046: CycloneDX 2.0 is told that it is not CycloneDX

- Status: mended
- Promises: P178
- Tests: MisreadDocumentTest

## Cause

Fields were checked before the version, so the advice was to remove `specFormat`. Likewise any JSON-LD, such as EPCIS, was told to export SPDX 2.3.

## Fix

A later major version is named first, in JSON and XML. Only JSON-LD with SPDX's context is called SPDX 3.
