# Only a pass looks like a pass

## The problem

At 8997f7a2, five things that failed looked like passes. `query --form upstream K && ship` shipped a revoked part. The README's query gave nothing but `certified` for four kinds of failing product.
The console was green for a recall, for a failing audit after "Edit as a query", and for a record with 15 findings under Compare.
They had one cause: success was the default, and each client looked for reasons to take it away.

## The choice

The origin counts the findings, and puts the number in the verdict. A client shows a pass only for a complete verdict with `findings` equal to 0. A verdict without the field is neutral in the console, and an error in `peerlog audit`.

| option | why not |
|---|---|
| Make `query --form` exit with 6 | Its exit codes are fixed, and scripts that collect findings rely on 0 |
| `--fail-on-findings` | The unsafe way would stay the default |
| Keep a typed query green if it has a `Status` column with no bad value | That is the README's old query, which passes failing products |
| Show a record with no findings in green | Anyone can compute its digest, so the page can't know that it is a pass |

An incomplete audit exits with 3 even if it has findings, since it may hide more.

## The console's token

Every request carries the token's read-only form. The whole token goes only with a change, after the node has said that it is the primary.
The Java client also demands the owner's signature for that claim. The console does not: a host that would lie about its role also serves the console's scripts, and could read the token from the page.
So this guards against a replica's host that logs requests, or is careless, and SECURITY.md says what is left.

## The picture's tiers

A manufacturer's tier was the median of its parts' tiers, so that the demo would spread over several columns. That put direct suppliers in "Tier 2+", with their links drawn behind other boxes.
The least of its parts' tiers still lets a link skip a column. So the tier is now the distance in the graph of manufacturers, which is what buyers mean by the word. The demo has ten suppliers in tier 1, and one in tier 2.

## Uploading

The console posts the files to `POST /files`, which has the command line's reader. A reader in JavaScript would have been a second copy of the mapping language.
Saving does not name the dry run's version, since a peer that is written every second could then never be saved. The checks run again on what is saved.
The console's dry run does not ask other members whether they list the parts that are bought from them. Only the command line's does.

## Tests

Five browser tests were run against the old console, and all failed: the token at the replica, the edited audit, Compare, the tiers, and values cut short at 1,366 pixels.
