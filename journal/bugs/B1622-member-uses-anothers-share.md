# B1622: a member can use another's share of a node

- Status: open
- Promises: P54
- Tests: BorrowedShareTest
- Kind: overload
- Symptom: A member that breaks the protocol can name another origin in calls to public relations. If they fill a node, that origin's queries lose their memory first.
- Workaround: Remove the member. The disclosure log names it as the caller.

## How it showed

SECURITY.md gave it as a limit at 8402eae0, though another design could change it. The test shows it in the budget alone, and not on real nodes.

## Cause

A site is charged to the origin in its terms, before that origin has vouched for the query.

## Fix

None was built. Charging the sender would make an honest hub pay for all the queries that pass through it. The origin could sign its terms, at the cost of a new wire format and a signature check at every site.
