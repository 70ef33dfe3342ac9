# Files of bills that lose their end

## The problem

With no manifest, a file that is cut between two lines has the bytes of a true removal ([B610](bugs/B610-export-cut-short.md)). That is so of one file, but the node has seen last night's. A true deletion is seldom at the very end, and a cut always is.

## The decision

The reader tells the node how each file ends: its first and last rows, marks of the rows at its end, and whether a count vouches for it. The node keeps those as a statement in `imported`, so they are replicated, and need no new rules.
A file is refused if it has lost the line with which the last ended, and does not reach the row with which that ended. In an indented bill, the lines that the last is inside count too.

| option | outcome |
|---|---|
| Refuse only an exact start of the last file, by digests of its prefixes | One changed quantity would hide a cut. Not built |
| Refuse whenever the last line is lost | Built first. It refused whole files in our own tests: some were quite other bills, and some had lines that their mapping left out. So the file must also begin alike, and be shorter |
| Take a new line as a sign of a revision only at the end, or in that assembly | Built second. It refused the second night of our own guide, which replaces a pin and drops a spare |
| Find the last row at the node, by its line's number | Summed lines keep their first number, and it takes a pass over the upload |
| Keep the ends beside the store | A new primary would not have them |

An end is saved whenever it differs from the stored one. At first that took a write that changed something else, so that a reordered file wrote no row. The next file was then compared with an older one ([B3585](bugs/B3585-cut-after-a-reordered-file-passes.md)). After an upgrade, the guard begins with the first sync.

A cut inside the last row needs nothing kept: the file has no last line break, and its last row is the start of a stored one.

## What ordinary nights cost

`MonthOfNightsTest` syncs the nine files of 12 members for 30 nights. Each has 20 products of six lines, ships three lots a day, and makes up to four changes. Half take a declaration out of their register when its part goes, and half only when a load tells them to.

| refused, of 360 nights | 0.4.0 | now |
|---|---|---|
| for a lost last line | 0 | 0 |
| for anything else, at the members that tidy | 0 | 0 |
| for a declaration whose part has gone, at the others | 2 | 26 |

A line that is deleted is the last once in as many times as the file has lines, which is 120 or more here. A bill of five lines will need the flag more often.
The 26 are the price of [refusing rows that nothing reads](unread-rows.md). Release 0.4.0 refused such a row only when it was renewed. A part that has gone can't be told from one with a new number, whose declaration `*` would replace.

## New lines say nothing of the end

At first any new line, or another first one, let a file pass ([B3512](bugs/B3512-cut-file-with-a-new-line-passes.md)). That took the guard away on most nights, for a coincidence: a last line is deleted as often on those as on any other.
Now a new line counts only as the last, where it may have replaced the lost one, or if a sub-assembly still has the lost line's part. That is the guide's second night, which follows 0.4.0's manual and must go on working. The first row only tells which of several files follows one that is gone.
`MonthOfNightsTest` still has 0 of 360 nights refused for a lost last line. An honest deletion of the very last line now needs the flag on a night with new lines too.

## Marks in place of counts

A last line may still be in the file, and be left out because it has ended. At first the node inferred that from the number of rows, less the new lines. Any replaced line then refused a whole file ([B3887](bugs/B3887-whole-file-is-taken-for-a-cut-one.md)), and any added row that was no new line hid a cut ([B3886](bugs/B3886-cut-file-gains-a-row-that-is-no-new-line.md)).
Now the reader marks each row with a hash of its names as they are written, and the number of earlier rows with those names. The node keeps the very last row's mark, and looks for it among the last 200 rows that the next file leaves out after its last line.

| option | outcome |
|---|---|
| The key of only the last row that was read | An ended row that is added after it would refuse a whole file. Not built |
| A mark with no number | The ended row of a line would stand for the valid one after it, which a cut took. Not built |
| Match the marks of rows that are taken too | Built first. An indented file that is cut after an earlier use of its last part would pass |

The numbers take about 24 bytes for each distinct line while the file is read, and only if it is indented or its mapping can leave rows out.

## What is left

[B3841](bugs/B3841-file-cut-after-a-new-line-passes.md) still needs a manifest. So does a cut that takes only lines which a node of 0.4.0 added, since that keeps no ends.
