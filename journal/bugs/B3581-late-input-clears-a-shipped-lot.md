# B3581: an input that is loaded late clears a lot that was shipped with a replaced part

- Status: open
- Promises: P244
- Tests: lots/late_input_clears_a_shipped_lot.py
- Kind: false-pass
- Symptom: A shipped lot is `affected` through a line that has left a subassembly's bill. The member then adds which lot of the subassembly it holds, and `recalls` passes, with no option and no warning.
- Workaround: Load inputs before the bill changes.

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** DOOR holds HINGE, which holds the recalled PIN, and S-1 is shipped. Night 2 replaces PIN, and S-1 is still `affected`. Night 3 adds `DOOR,S-1,HINGE,acme,H-1`, as a member would when it looks into a recall. S-1 passes.
- **Control:** the row is there from the first night.
- **Broken:** The interface, section 7: "A member's change of its own bills does not clear a lot that it had shipped or recorded."

## Cause

`BillHistory.markNewLots` marks H-1 as later than the change, since its number is new, though it went into a lot that is earlier. `form__named_input` then takes HINGE out of S-1's own past.

## A possible fix

Give a new input lot the mark of the earliest lot that it went into, through any depth of the same write, and lower its mark when an earlier lot names it.
