# B620: a member that guesses part numbers reads a rival's bills

- Status: open
- Promises: P104
- Tests: SweepTest
- Kind: security
- Symptom: A member can still read bills by guessing serial part numbers, or by auditing a bill of its own that lists its guesses. Only the disclosure log shows that.
- Workaround: Export `source` and `component` only to the members that need them.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

With default rules and its own auditor's token, a rival builds 100,000 numbers in one query, and reads 500 of 500 bills in 1.4 s. Shown in 3 of 3 runs; the control passes. Admitted: README, standard-rules.

## Cause

The standard rules answer any member that names a part, and nothing counted wrong names.

## Fix

In part. `SweepGuard` gives each member 5,000 wrong numbers a day at each copy, over all its queries, and then denies it and tells the maker. The first case now fails to read the bills. What an audit's walk reaches is not counted, so honest audits stay complete.

The rest has no fix while audits are open to every member. A sweep that is loaded as a bill sends the maker exactly the calls of an honest audit of a wrong bill, and a sweep of serial numbers never misses. [The decision](../sweeps.md) has more.

`SweepTest` shows why. Its honest audit and its sweep load the same kind of bill, of 12,000 and of 20,000 serial numbers, and ask the same query. The brief and the interface require the first to be complete, with all that is inside each part that exists.

Such a sweep could at least be shown, by counting the wrong numbers that a walk reaches. But the maker's `peerlog status` would then fail each day for a customer's honest wrong bill, which the maker can't mend, and `SweepTest` forbids that.
