# B3843: a record of 0.4.0 differs once a supplier has joined

- Status: open
- Promises: P20, P98
- Tests: ChangedMembersTest
- Kind: answer
- Symptom: A form's answer is repeated among its own members only with `admitted`. So a record of 0.4.0, or `--as-of` alone, gives another answer once one of its non-members has joined. So does any answer whose member in `outside` has left.
- Workaround: `verify --offline` still checks the signature.

## How it showed

It is what the fix of [B3007](B3007-record-differs-once-a-supplier-has-joined.md) leaves.

## What was tried

Working the members out from the versions alone was built, and caused three false passes: see that bug. A directory lists only present members, so one that has left can't be put back.
