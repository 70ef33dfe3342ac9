# B3901: a loop that is closed soon after its chain was learnt waits for a later round

- Status: open
- Promises: P237
- Tests: size/loop_closed_soon_after_its_chain_is_not_learnt.py
- Kind: overload
- Symptom: If a small write closes a loop some seconds after the writes of its other lines, only part of the loop is learnt, until a later round of probes or an audit meets it.
- Workaround: None is needed for the answers, which are right. The loop's first audit takes about twice the round trips.

## How it showed

An independent test had 36 members on three nodes. 35 wrote one line each, which made a chain, and probes learnt it: about 40 links, at both copies. About ten seconds later the last member wrote the line that closed it.
A whole loop has 72 links. Two more came at once, and the others after 30 to 44 s in six runs, with audits or none, and in 0.4.0 too. In one run, on idle nodes that had been up for longer, they had not come after 55 s.
An audit before that took 13 to 18 hops, and afterwards 7 to 9. The case itself, in its one run, had 64 links after 12 s.
If no chain is learnt first, as when every sixth line comes last, the same loop is known in 2 s, or 7 s beside audits.

## Cause

This is from reading the code. The write's probe meets a link with a path, and begins a mapping that is not urgent, since that link has not changed. `Mapper.map` stops at any candidate that was mapped within `REMAP_MILLIS`, which is 25 s.
So the mapping does not get round to the new line, and nothing repeats it. The loop is then found by a member's next round, and those come once a day after the first half hour.

## A possible fix

When a mapping that a write began is stopped by the pause, begin it again once the pause is over.
