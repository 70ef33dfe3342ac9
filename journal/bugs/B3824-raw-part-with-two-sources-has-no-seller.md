# B3824: a resold part that is only in `raw`, and has always had a non-member's line too, misses the member's notices

- Status: open
- Promises: P244
- Tests: TraceEdgesTest
- Kind: false-pass
- Symptom: Your supplier buys a part from both a member and a non-member, ever since it first listed it, and lists it only in `raw`. The member's notices do not reach your lots of it.
- Workaround: The supplier lists the part in `product`, or its lots in `shipment`.

## How it showed

It was found by reading the rules during the fix of [B3880](B3880-resellers-second-source-clears-a-traced-lot.md), and its test shows it.

## Cause

A non-member's part must be in `raw` to have known contents, so `form__offers` does not take that row for an offer.

## A possible fix

Take it for one. That has not been tried. Every buyer with two sources would then get the member's notices for the non-member's lots, and would tell its readers whom it buys from.
