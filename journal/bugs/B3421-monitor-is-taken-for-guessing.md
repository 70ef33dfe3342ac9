# B3421: the monitor gets its own company denied for guessing

- Status: mended
- Promises: P344, P112, P377
- Tests: clients/monitor_is_taken_for_guessing.py, MonitoredTracesTest

## How it showed

An independent test of the clients found it at 55954b78. It needs plain use, and one open finding at the customer.

Smelt adds 6,500 bought parts to ECU, and Acme takes a failing SHIM out of CAR. CAR passes, and `?- status@smelt("PIN", Status).` is complete. Then Acme's monitor runs, and exits with 0. From then on that query is `denied`, and `peerlog status` at Smelt exits with 1: "acme has asked for 5,000 part numbers that you do not have … take that up with the member or the administrator".
The digest does not resolve SHIM, and says nothing of the denial. It showed in 3 of 3 runs. With 4,500 parts the control passes.

Every one of those numbers came from Smelt's own bill, in the portfolio of the same run. P344 says that such parts are neither counted nor refused.

## Cause

`FormerBills.withBills` asks `component@Maker(Part, …)` for each new part, in a plain query, at the maker's earlier version. `SweepGuard.charge` looks for the number in that earlier snapshot, where a new part is of course absent, and counts a miss.
Once it is denied, `withBills` takes every further part for one that had a bill. So they count as lost bills, and hide the product's findings for as long as they have none.

## Fix

`FormerBills` asks with the form `upstream`, which reaches parts only through bills. If a member refuses or is out of reach, the digest says so in `not_asked`, the findings stay out of sight, and the next run asks again.
