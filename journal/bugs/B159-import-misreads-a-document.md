# B159: `import` lost parts of a document, and audits then passed

Status: mended

## How it showed

A tester of the clients found it on real nodes. A field of CycloneDX 1.7, or a vendor's, hid the components, dependencies or compositions after it. In XML, an extension replaced the element of the same name, and `<provides>` hid the dependencies before it.
A misspelt `dependsOn` made an assembly raw. The command exited with 0 each time, and a complete audit left out an expired part. This breaks P71, P99 of [the promises](../../docs/promise-list.md).

## Cause

The library that read the documents lost its place at a field that it did not know, ignored namespaces, and kept the last of repeated elements.

## Fix

The library is removed. `CycloneDxDocument` reads the few fields that a bill needs from a tree, and `CycloneDxXml` makes that tree from XML, leaving out other namespaces.
A repeated element is refused. So is a field that CycloneDX does not define, in any object of which a bill is made, since it may be a misspelling. An aggregate that is not known counts as a doubt.

## Test

`MisreadDocumentTest`, whose tests of these shapes fail without the fix.

## Cost

A document with a vendor's field in one of those objects, which CycloneDX does not allow, must be edited first. So must one with a new field of a version after 1.7. The lists of fields were not checked against the schema of 1.7.
