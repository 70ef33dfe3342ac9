# B3581: an input that is loaded late clears a lot that was shipped with a replaced part

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, lots/late_input_clears_a_shipped_lot.py

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** DOOR holds HINGE, which holds the recalled PIN, and S-1 is shipped. Night 2 replaces PIN, and S-1 is still `affected`. Night 3 adds `DOOR,S-1,HINGE,acme,H-1`, as a member would when it looks into a recall. S-1 passes.
- **Control:** the row is there from the first night.
- **Broken:** The interface, section 7: "A member's change of its own bills does not clear a lot that it had shipped or recorded."

## Cause

`BillHistory.markNewLots` marks H-1 as later than the change, since its number is new, though it went into a lot that is earlier. `form__named_input` then takes HINGE out of S-1's own past.

## How it was mended

`LotMarks` gives an input lot a mark that is no later than that of the lot that it went into, and passes a mark that falls down through new and stored inputs. Only parts that a change has touched take part, so a late input that was never on its assembly's bill is dated by its own write.

**Cost:** one more sort of the write's lots for each level, where parts have lost lines.
