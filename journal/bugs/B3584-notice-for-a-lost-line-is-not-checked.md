# B3584: a notice for a part that has left the bills is not checked against it

- Status: open
- Promises: P244, P245
- Tests: lots/notice_for_a_lost_line_is_not_checked.py
- Kind: false-pass
- Symptom: A shipped lot holds a lost line, `00417` of Alder. A notice for `417`, or for `ALDER`, is taken and `recalls` passes. A right notice for a lost own part is refused as one that "would never be read".
- Workaround: Keep an own part in `part`. Check the spelling of a non-member's by hand.

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** two parts leave DOOR's bill, `part` and `raw`, after S-1 was shipped. Both misspelt notices are saved, with the warning for a deeper tier, and S-1 passes. The rightly spelt one gets the very same warning, and counts.
- **Refused wrongly:** a notice for the own PIN, or for `00417` under the buyer's name. The write that retires a part with a notice is refused too, with the advice to keep the part "or drop the row", though that row is the finding.
- **Control:** while the parts are in the bill, both slips are refused, and the own notice is taken.
- **Broken:** the interface, section 7: a notice that no recall could read is refused.

## Cause

`KnownParts.reach` and `search` do not read the lost lines in `lot_spelling`, which the walks do.

## A possible fix

Add the lost lines to `PAST_PLACES`, with their suppliers, as `MENTIONED`.
