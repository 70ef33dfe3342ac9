# B1029: components that an XML document includes from another file are dropped without a word

- Status: mended
- Promises: P178
- Tests: MisreadDocumentTest

## How it showed

An independent test of the imports found it at a82eeb51. It needs an unusual setting.

`<components>` holds BOLT and `<xi:include href="pin.xml"/>`. The import has no note, and DOOR passes without the expired PIN. Shown in 3 of 3 runs; the control passes.

## Cause

`CycloneDxXml.children` takes each element of another namespace for an extension. Refuse XInclude's, and do not follow it.

## Fix

An XInclude among the elements that are read is refused, and never followed.
