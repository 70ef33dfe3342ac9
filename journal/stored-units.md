# Storing units

## The problem

`quantities` gave 501 for 500 g and 1 kg, if they came in two commands or from two buyers ([B380](bugs/B380-units-are-added-up.md)).

## Where a unit is kept

| option | why not, or why |
|---|---|
| A fifth column in `bom` and a sixth in `component` | It breaks members' stored rules, and every program that reads them. |
| One unit for each part | It can't describe lines that already differ, and it is read by part, which leads upward. |
| **`bom_unit`, with a row for each line that does not count pieces** | Taken. A bill of pieces stores nothing more, and no audit reads it. |

It has no export of its own. `rules upgrade` would have made that public at a member that had narrowed `component`. The derived `form__unit` has the export of `component`, and only rows whose lines `component` gives.
The units are a third pack in `form__bill`, which takes one more lookup for each part. A fifth column in the lines would have taken two for each line.

## How it gets there

A section of a load names its unit, and the node derives the rows. Sending them as a relation would send each such line twice, and could tell a peer with earlier rules nothing.
The check reads all the bills once, but only if the load adds a line or a unit for a number that has a unit.

A bill of a million lines, half of them with units, took 20 s for its first `sync` (31 s at cold nodes) and 5.5 s unchanged. With pieces only it took 19 s and 4.1 s. A `load` of one more line with a unit took 2.6 s.
These are single runs by the clock, on four cores of a busy machine.

## No unit means pieces

Taking it to agree with any unit would keep more totals, but 500 g and a bare 1 would be 501 again.

A peer with earlier rules is refused any file with units, and no option lets it pass. At first it was only warned, since a refusal stops its nightly feed, certificates included.
But two such buyers then added 500 g to 1 kg, and a warning in a nightly job's log reaches nobody who asks for totals. One command ends the refusal.

## The unit that a bill is for

If every buyer gave grams of a part whose bill was for a kilogram, the totals inside it were a thousand times too high.

| option | why not, or why |
|---|---|
| No total inside any part that is bought in a unit | Sound, but nobody could ever get those totals. |
| A second column in `part` | It breaks stored rules, as above. |
| Convert between units that Peerlog knows | `t`, `oz` and `gal` each mean several things. |
| **`bill_unit(part, unit)`, where no row means one piece** | Taken. It rides in the pack of units, at one more lookup for each part. The part keeps its own total; those inside have none unless the two units agree. |

## What is left

- Lines with no stored unit are added to each other, whatever their files said. That is so only for lines loaded before units were stored, until their bills are loaded again.
- The answer has no column for the unit, since programs read its three.
