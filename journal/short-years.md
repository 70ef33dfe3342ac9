# Years of two digits

## The problem

Oracle writes `15-JAN-30` by default, and no mapping read it ([B2043](bugs/B2043-no-mapping-reads-a-short-year.md)). The reason was sound: a certificate that ended in 99 must not hold until 2099.

## The decision

A style may have `yy`. The years 00 to 49 are 2000 to 2049, and 50 to 99 are refused until `first_year` names the hundred years. The style itself must be given, since `15-JAN-30` may have its year first.

The first guess was that the earlier century is always the safe one. It is for an expiry and a revocation. It is not for a line of a bill: `31-DEC-99` there mostly means "never ends", and read as 1999 it drops the line, and the product passes.

## Rejected

| option | why not |
|---|---|
| A fixed pivot, such as 50 or 69 | The line above |
| The safe direction for each column | Eight columns, each with its own rule, and a member's own have none |
| A window that moves with today | The same file would give other facts in a later year |

A far "never" with other digits, such as 4712, can't be told from 2012. The mapping can list it under `blank`.
