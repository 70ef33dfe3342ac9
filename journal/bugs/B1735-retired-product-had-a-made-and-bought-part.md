# B1735: retiring a product is refused, if it had your own make of a part that you also buy

- Status: mended
- Promises: P153, P160, P168
- Tests: audits/retired_product_had_a_made_and_bought_part.py

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. The table of parts gives LATCH two sources: `self`, and rivet-co as RC-1. DOOR, which had the own one, is retired. That night and the next are refused. 0.2.0 and 8402eae0 take them.

## Cause

The mend of B1520 sends the other numbers even of a part that the table says the member makes: `CrossReference.otherNumbers` lacks the test that `storedUnder` has.

## Fix

If the table of parts says that the member makes a part under that very number, its bill is that of the own make, and its other numbers are not sent. A revocation still sends them.
