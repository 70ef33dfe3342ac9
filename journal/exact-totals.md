# Exact totals for quantities that are divided

One sheet per 3 hinges is stored as 0.333333333333333333, so 12 hinges took 3.999999999999999996 sheets ([B706](bugs/B706-per-makes-totals-inexact.md)).

| option | outcome |
|---|---|
| Say that it rounds | Not built. The total would still be wrong |
| Refuse the line | Not built. It stops feeds that work, and the member has no exact decimal to write |
| Read any 18 places as the nearest simple fraction | Not built. It needs no table, but makes the total wrong for whoever wrote those digits |
| A column in `bom` | Not built. It breaks members' stored rules |
| **Store the divisor beside the line** | Built |

Only a line that had to be rounded has a row in `bom_divisor`. The row travels in the pack of units, under a key that matches no line, so no frame changes.
The origin multiplies the quantity by the divisor, rounds that to the dividend, and divides again to its 120 working digits.

The dividend is not stored, since repeated lines are summed at the node, after the file is read. The origin takes the result only if it is within 50 in the last place of the stored quantity. So a stale divisor needs no cleaning up.

## What it costs, and leaves

- One more lookup for each part in `quantities`. That was not measured.
- A total that has no end, such as a third, is shown to 18 places.
- A dividend keeps its rounding if its places and the divisor's digits come to over 14.
- Plain queries see the rounded quantity.
