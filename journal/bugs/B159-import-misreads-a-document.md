# B159: `import` lost parts of a document, and audits then passed

- Status: mended
- Promises: P71, P99
- Tests: MisreadDocumentTest

## How it showed

A tester of the clients found it on real nodes. A field of CycloneDX 1.7, or a vendor's, hid the components, dependencies or compositions after it. In XML, an extension replaced the element of the same name, and `<provides>` hid the dependencies before it.
A misspelt `dependsOn` made an assembly raw. The command exited with 0 each time, and a complete audit left out an expired part. This breaks P71, P99 of [the promises](../../acceptance/promises.md).

## Cause

The library that read the documents lost its place at a field that it did not know, ignored namespaces, and kept the last of repeated elements.

## Fix

The library is removed. `CycloneDxDocument` reads the few fields that a bill needs from a tree, and `CycloneDxXml` makes that tree from XML, leaving out other namespaces.
A repeated element is refused. So is a field that CycloneDX does not define, in any object of which a bill is made, since it may be a misspelling. An aggregate that is not known counts as a doubt.

## Test

`MisreadDocumentTest`, whose tests of these shapes fail without the fix.

## Cost

A document with a vendor's field in one of those objects must be edited first, although the schemas of 1.2 and 1.3 allow one. So must XML with a DOCTYPE, or with two aggregates in one composition. So must one with a new field of a version after 1.7. The lists of fields were not checked against the schema of 1.7.

## Attempts to break it

A tester who did not write the fix reran the first case, which passed, and gave over 40 documents to `import --dry-run` before and after the fix. The lists of fields hold all that the schemas up to 1.6 define. These faults remained, each shown with a control on real nodes:

- In XML, `<dependsOn>` inside a `<dependency>` was dropped, and so were the dependencies before it. The assembly became raw, and its audit passed without an expired part. A dependency given as an attribute or as text did the same.
- `<composition aggregate="incomplete">` was taken for no doubt, and `<supplier name="…"/>` for no supplier. The library had read both. None of these documents is valid.
- Valid documents that the library had read were refused: one with CycloneDX's extension for vulnerabilities in a component, and ones with a further field in a component of 1.3 or a property of 1.5, whose schemas allow that.
- Valid XML with over 100,000 escapes such as `&amp;` was refused, as it was before the fix.

The misreadings are mended. Stray text and `<dependsOn>` are refused, and an attribute counts as a field. The extension for vulnerabilities, further fields of a property and any number of escapes are accepted. `MisreadDocumentTest` has these shapes, which failed first.

A tester who did not write that repair reran those documents on real nodes. Each misread one was now refused or read rightly. Of the valid ones, only that with a further field in a component of 1.3 was still refused.
