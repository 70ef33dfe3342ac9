# B2038: a refusal advises dropping an approved source

- Status: mended
- Promises: P168
- Tests: SourcesOfALineTest

## How it showed

At 9c8c6f1b, the table of parts gave the number 500 two of one member's parts, of which one had expired. The refusal said "keep one", and with the other kept, no audit reached the expired one.

## Fix

The bill gets a line for each source, also where the line names no supplier and the table has several members. The load says which numbers have several.
Each line has the whole quantity. To share it out would invent a ratio, and to give all but one nothing would hide how many may be fitted. So the totals of two alternatives must not be added.

A source that is no member is still refused beside another, with the advice to give each a line. Its bill and certificates are stored under one number, so a second source could pass with its contents unseen.
A waiver must name the maker's number, since one for the buyer's would accept every source.
