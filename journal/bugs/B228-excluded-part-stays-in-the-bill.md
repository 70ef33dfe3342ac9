# B228: What a document says is not in the product was still a part of it

Status: mended

## How it showed

A tester of the clients found it on real nodes, in plain use. It has two ways round the fix of B206. A component with `isExternal` was taken for a part. And a corrected document that excluded an assembly's only component left the stored line, with no note. This breaks P72, P75, P99 of [the promises](../../docs/promise-list.md).

## Cause

`isExternal` was accepted and never read. An assembly with only excluded components counts as only named, so it keeps its stored bill.

## Fix

An external component is left out like an excluded one. If a stored bill that stays has a component that the document excludes, the import is refused unless it is forced.

## Test

`MisreadDocumentTest.norIsAnExternalOne` and the tester's case fail without the fix.

## Cost

A document needs `--force` if it excludes a component that is rightly inside a sub-assembly which it only names.
