# Older and shorter documents

## The problem

A document replaced its product's bill whatever it was. An older version, or an export that a filter had cut from 32 lines to 1, took away the failing line, and the product passed (B2037, B2203).

## Which is older

The first proposal was to keep `serialNumber` and `version`. That is not enough: SPDX has neither, and a generator may give each export a new serial number, or always version 1.
So versions decide where they differ under one serial number, and otherwise times do. A document that gives neither leaves the record as it is.
A time that can't be parsed counts as none. That let an earlier file return ([B3205](bugs/B3205-earlier-document-with-no-time-returns.md)), so such a document now needs `--force` over one that had a time, or if it was imported before. `--force` sets the record back, which is also the way out after a wrong clock.

The record is two more statements in `imported`, saved with the bill. A table of its own would have needed new rules at every peer first.
They have the files as their source, as other marks do, because the rules take a row whose source is the number itself to mean that the product has a document. They go when the product leaves `part`.

## Which is too short

| count | |
|---|---|
| rows removed from `bom`, as `sync` does | Rejected. One cut document hides among hundreds, and an update that renames every component would be refused |
| each assembly's lines | Rejected. It misses a cut that drops one large sub-assembly |
| **each product's lines at all depths, less the new ones** | Chosen |

The limit is that of a sync's bills: over a tenth, and at least ten. For small products we first added "over half, and at least four". That refused the dropping of one small sub-assembly in two of our own tests, so it is "over four fifths, and at least five".
The option is not `--force`, which a job may give for other reasons. A smaller loss can't be told from a revision.
