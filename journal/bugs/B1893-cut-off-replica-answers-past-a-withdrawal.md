# B1893: a query at a cut-off replica goes on using a withdrawn export

- Status: open
- Promises: P110
- Tests: caveats/cut_off_replica_answers_past_a_withdrawal.py
- Kind: security
- Symptom: With three copies, a query that is already running at a replica which is cut from the primary goes on reading a relation whose export has been withdrawn. It reads only the version at which it began.
- Workaround: If a replica is out of step when you withdraw an export, restart that node.

## How it showed

A reading of the manual's caveats found it at fae2f5a7. It needs three copies and an ordinary fault.

One replica is cut from the primary. A query there waits for a paused peer, and the export is withdrawn meanwhile. Five seconds after that was acknowledged, the query makes its first call of the relation, and is complete with the row. The control has no cut, and is `denied`.

## Cause

A replica of three asks the other copies for their latest version once, when a query first reads the peer. The withdrawal is acknowledged by the other two, and nothing tells this one.

## Why it is open

No fix was tried. The replica would have to ask again every second or so for as long as a site is open, and end the site when it is behind or alone.
It can't see whether the write that it lacks changed the rules, so under a steady feed that would end every long query there, unless the reply also gave the rules' version. That is a change of the wire format.
