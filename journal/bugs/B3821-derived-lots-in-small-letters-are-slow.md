# B3821: recalls are slow over lots in small letters that a member's own rules derive

- Status: open
- Promises: P160
- Tests: none
- Kind: overload
- Symptom: Recalls take quadratic time over lots in small letters that a member's own rules derive.
- Workaround: Have such rules give lots in capitals, or store the lots in `lot_input`.

## How it showed

It was filed as part of [B3514](B3514-new-lots-load-slowly-after-a-change-of-bill.md), whose fix does not touch it. It has not been measured again, and no fix has been tried.

## Cause

The store can't index what rules give. `form__odd_spelling` lists those lots once for each query, and each lot then goes through that list.
