# B3542: a notice for a member's part that was once shipped as a spare misses the products that hold it

- Status: mended
- Promises: P245
- Tests: forms/notice_for_a_spare_misses_the_products.py

## How it showed

An independent test of the fixes found it at 3115d42b, in 2 of 2 runs. 0.4.0 has it too. It is what the fix of B3161 leaves.

- **Steps:** acme's DOOR SN-1 holds lot L-1 of forge's BOLT. acme has shipped another lot of BOLT as a spare. Its notice for L-1 has `maker` acme, as `defaults.maker = self` gives. The write is taken, and `recalls DOOR SN-1` is complete with no finding. With forge as the maker it fails.
  docs/recalls.md says that a row under your own name for a member's part is refused, with no exception.

## Cause

`UnreadRowCheck.isResold` excuses the row, since the spare's customers ask acme about it. It keeps the refusal for a new input, which "would still be missed by the peer's own bills". So is a notice.

## A possible fix

If a bill or an input has the part from a member, ask for the notice under that member's name too.

## How it was mended

A buyer's record now gives a notice under its own name as one for the member from which it has that part, unless it makes that number itself (`form__counts_as`). See [the design](../what-a-recall-reads.md).
