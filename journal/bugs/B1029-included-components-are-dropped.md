# B1029: components that an XML document includes from another file are dropped without a word

- Status: open
- Promises: P178
- Tests: files/included_components_are_dropped.py
- Kind: false-pass
- Symptom: Components that an XML document includes from another file are dropped without a word.

## How it showed

An independent test of the imports found it at a82eeb51. It needs an unusual setting.

`<components>` holds BOLT and `<xi:include href="pin.xml"/>`. The import has no note, and DOOR passes without the expired PIN. Shown in 3 of 3 runs; the control passes.

## Cause

`CycloneDxXml.children` takes each element of another namespace for an extension. Refuse XInclude's, and do not follow it.
