# B3401: on a narrow link, one large answer makes small queries end with `deadline`

- Status: open
- Promises: P53, P50, P54
- Tests: overload/large_answer_on_a_slow_link_fails_small_queries.py
- Kind: overload
- Symptom: While one client's large answer crosses a link of a few Mbit/s, other clients' queries of one row to that supplier end with `deadline`, and go on doing so for seconds after the large one has ended.
- Workaround: Allow deadlines of more than the time that the link needs for 5 MB.

## How it showed

An independent test limited the links between four nodes to 2 Mbit/s with `tc`, with a queue of half a second and no random loss. The owner asked for 400,000 rows of a supplier.
An auditor asked that supplier for one row every two seconds, and allowed five. Seven of eight ended `incomplete`, with `deadline` at the supplier. The supplier's other copy served throughout.
With the same links and no large query, all are complete.

At 4 Mbit/s, two of ten failed, and four more took over 3 s. In another run at that rate, with the standard rules, ten in a row failed, one with 429, and four of them were asked after the large query's verdict.
Beside a portfolio, they took up to 3.9 s.

## Cause

All queries between two nodes share one queue and one socket, in order of arrival. A site is held back only once `SendQueue` has 1 MiB (`LaneLinks.congestionBytes`), and the kernel's send buffer lies behind that.
Nothing bounds its unsent part: `ss` showed 2.9 MB waiting in a buffer of 4 MiB. So a small reply waits behind 4 or 5 MB, whatever the link's rate, and a query's end takes none of that back.
The arriving bytes postpone suspicion (`Liveness`), and the wait is not counted as load, so most such queries neither turn to the other copy in time nor get 429.

## A possible fix

Set `TCP_NOTSENT_LOWAT` in `TcpOptions`, so that waiting frames stay in `SendQueue`. Bound that by time at the link's measured rate, or let the frames of sites that have sent little go first. Drop the frames of a query that has ended.
