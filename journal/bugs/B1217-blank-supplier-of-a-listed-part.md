# B1217: a blank supplier passes if the peer lists the number

- Status: open
- Promises: P178
- Tests: writes/blank_supplier_of_a_listed_part.py
- Kind: false-pass
- Symptom: A component with a blank supplier passes as the peer's own, with no option, if the peer lists its number in `part` and `raw`.
- Workaround: Name every supplier in the document.

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

The files list PIN as a raw part, and no line says who makes it. DOOR's document only names PIN, with a blank supplier. The site certificate covers it.

## Cause

The command takes a part that is only named for a finding (B607). Only the node knows that it is not, and the request does not tell a blank maker from one that is left out.
