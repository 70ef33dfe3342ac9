# B360: a bill that nobody lists or uses gets only a warning

- Status: mended
- Promises: P72
- Tests: LoadChecksTest

## How it showed

One line of `00417` was written as `00471`. If bom.csv came alone, or before the first part.csv, or with over 200 other unlisted bills, the load warned and exited with 0. Audits of `00417` then passed without that line.
So did `audit --all` at a peer that lists its products. A renamed assembly that left one line under its old name got no warning at all.

## Cause

`AssemblyCheck` guessed from a name's spelling whether it was a mistake or a new product, and looked only at bills that were new. No spelling test can tell `00471` from the next part's number.

## Fix

Under the standard rules an audit can pass only at a peer that has rows in `part`. So from then on, every new or changed bill must be listed or used, and the load that brings the first parts answers for all the stored bills.
Spelling now only improves the message. A peer whose own rules add to `certified` may pass with no parts, so there `product` counts as the list too. A line that names its own assembly is no use of it,
and beyond 50,000 listed parts that look alike every bill is compared, where the rest had been skipped.

We rejected a finding, since nothing says which assembly the lines were meant for: it would fail every audit that reaches the peer.

## Cost

A new product's bill can't be loaded before its listing, once a peer has parts.

## What is left

A peer with its own `certified` rules that lists neither parts nor products has no list to check against. Every unused assembly is then one of its products, which `audit --all` audits.
