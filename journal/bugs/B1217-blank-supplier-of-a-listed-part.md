# B1217: a blank supplier passes if the peer lists the number

- Status: mended
- Promises: P178
- Tests: SourcesTest

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

The files list PIN as a raw part, and no line says who makes it. DOOR's document only names PIN, with a blank supplier. The site certificate covers it.

## Cause

The command takes a part that is only named for a finding (B607). Only the node knows that it is not, and the request does not tell a blank maker from one that is left out.

## Fix

The request has `maker_unknown`. The node refuses a new line for such a part if it would be raw or have a bill, unless the check `makers` is skipped.
A line that is stored already needs no option. So a member may import a flat list, list its parts in `raw` as the note advises, and import it again.
