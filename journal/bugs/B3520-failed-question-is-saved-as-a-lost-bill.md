# B3520: a question about earlier bills that fails is saved as a lost bill

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

An independent test of the clients left it as a lead: a token may expire while the monitor asks. A test with a relay that fails that one question showed it.

A non-member's part replaces a failing one, and the question whether it ever had a bill fails. The mended finding then stays out of sight for as long as that part has no bill.

## Cause

`Comparison.addOnlyFindings` had nowhere to keep an open question, so it saved the safe answer for good.

## Fix

The state keeps the question with its row, and the versions that it is about. The bill counts as lost until a run gets the answer.
