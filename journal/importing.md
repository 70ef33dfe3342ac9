# Importing: who gave a line, and who may remove it

## The problem

At 8997f7a2 `import` read the peer's facts by queries, and inferred what to remove. Of 15 small documents in the shapes that real tools write, it got every one wrong or gave a poor message.
The worst were clean audits of bad products:

- The empty entry that generators write for every leaf erased an assembly's stored bill, and made the assembly raw.
- A listed part that only a member's part depended on was dropped, even if it was the importer's own.
- `"DOOR "`, or `DOOR@B` under an option, became a second product, and the audit of `DOOR` was of the old bill.

A loader's token may not query, so it could not have imported at all.

## Where the plan is made

| option | |
|---|---|
| in the command, with a route that lets a loader read some facts | Rejected. That is a query by another name |
| at the node, from the files' bytes | Rejected. The XML and SPDX parsers would run in the node, outside its memory accounts |
| with no reads: "make this document's rows equal to these" | Rejected, see below |
| **the command reads the files, and the primary plans against a snapshot** | Chosen. `POST /import` gets bills in no particular format |

## Where provenance is kept

The design page proposed a `source` column in `bom`, and one operation that replaces the rows of a source. It estimated 600 lines saved. We took the idea, and not the column:

- Members' rules name `bom` with four columns, and a rule must name every column.
- With a source in the key, a bill becomes the union of what its sources say. If one document says 2 rivets and another 5, the total is 7. Rows imported by 8997f7a2 would have doubled in that way.
- Deriving `bom` from a table of imported lines has the same fault, and puts a rule where every audit now reads an index.

So `imported` is a private side table, which no audit reads. `bom` stays the truth, and a row of `imported` whose line has gone means nothing. Rules that lack the table still take imports.

Provenance answers one question: may this document remove this line? It may if the line is in its own product's bill, or if no other source gave it. A line with no record may be from a file or from
an import at 8997f7a2, and the two can't be told apart. Keeping it would leave stale lines, and dropping it could erase the line that fails an audit, so that is a refusal. One forced import takes such lines over.

**The estimate was wrong: no code was saved.** Most of the old checks are not about who gave a line. They ask who *uses* a part (`OtherProducts`), and whose part a number is, since `bom` keeps one bill for a number
whatever its maker (`SharedNumbers`). We meant to delete both. But a product that only names a sub-assembly leaves no provenance there, and would change silently when another product's document revised it.
Both stay, shorter for reading a snapshot in place of batched queries. They would go if `bom` were keyed by maker and revision.

## Beside a nightly sync

`sync` makes `bom` equal to its file. If the file has an older or shorter bill for an imported product, that would remove the failing line with no word.
We considered keeping imported lines through a sync. That breaks the promise of equality, and gives two quantities where file and document differ. So it is refused, and by `force`, not by `allow_removals`,
which a nightly job may always give. A load also records the imported lines that it gives too, since an unchanged row otherwise leaves no trace.

## Saving

The first version wrote with `if_version` and tried up to 20 times, as 8997f7a2 did, so a steady stream of other writes could starve a long import. It now holds writes to the tables that it reads, and
saves through the load's staging. The plan itself is in memory, charged to the request, so an import is limited by the body's 16 MiB.

One document of 100,000 lines took 6.6 s with the first version, against 23.6 s at 8997f7a2, which sent a query for every 100 keys. One run each, command and both nodes on four shared cores.

With the hold, 200,000 lines took 14 s at first, 9 s unchanged, and 19 s with nine tenths replaced. 400,000 are refused for their size.
We also imported two revisions of 20,000 lines in turn, while each node was killed five times. 14 imports were confirmed and 23 failed. All 288 complete answers, from either copy, showed one revision whole in both `bom`
and `imported`, and no confirmed import was lost. That was a script run once, and is not in CI.

## Reading

- **Parts behind a member's part.** We could refuse, or hang them on the product. Hanging them makes the audit right at once; the cost is a total that counts a part twice if the member lists it too, and a note says so.
  Doing it for every such part would put a whole supply chain's parts into the product, so it is done only for the importer's own, and for those that the graph does not connect to the product.
- **Shared dependencies.** Dropping the extra link gives the right total, but an audit of the sub-assembly alone would miss the part, and on a cycle the product's audit could too. A link with the quantity 0 loses nothing.
  Doing that for components with no quantity would give one library different bills in different documents, and so refusals. Those get a note.
- **`cyclonedx-core-java`** 12.2.0 is 2.7 MB, and brings ten more jars. We did not adopt it: the reader here is a tree walk whose purpose is to refuse misspelt and repeated fields. We did not test the library on those.
- **Publishers and authors.** At first a nested component took its parent's author as its maker. On a public npm document that gave one library two bills, and a refusal: its dependency was nested under one copy and not another.
  Now only a company or a member is inherited.
- **SPDX** is read by `spdx-jackson-store`, which adds 9 MB of jars. We tried to leave out its YAML and XML parsers, but it loads them anyway. It gets the document without licences, so that it neither refuses a bill for one nor needs their list.
  A trace of one import showed no connection but to the node.

## Public documents

We ran 32 files of CycloneDX's `bom-examples` as forced dry runs with groups and versions, beside 8997f7a2. 25 gave the same pairs of assembly and part, 4 that it refused now import, and both refuse 3 that name no product.
Most of the large software documents still need `--with-groups` or `--with-versions`. Of the 18 SPDX 2 documents in JSON in `spdx-examples`, 16 pass a dry run, 13 of them once `--supplier` says whose product it is.
One describes three packages, and one has parts in other documents.
