# B2125: no mapping reads an indented bill whose quantities are for the whole product

- Status: mended
- Promises: P165
- Tests: CumulativeBillTest

## How it showed

At 9c8c6f1b, such a file gave a total of 12 for 6. The manual forbade it, but some ERPs write no other.

## Fix

`cumulative = true` divides each quantity by that of its assembly. A quotient that is not exact is refused: `bom_divisor` has one divisor for a line, and a sub-assembly's uses would each give their own.
Nothing in such a file tells it from a plain one, unless a sub-assembly is used twice in different numbers, which is refused already. So the mapping must say it.
