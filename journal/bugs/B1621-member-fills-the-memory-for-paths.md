# B1621: one member can fill a node's memory for paths

- Status: open
- Promises: P54
- Tests: HintsTest
- Kind: overload
- Symptom: A member that breaks the protocol can push other members' learnt paths out of a node's memory. Their audits stay right, but cross long loops more slowly.
- Workaround: Remove the member.

## How it showed

SECURITY.md gave it as a limit at 8402eae0, though another design could change it. The test shows it in the table alone, and not on real nodes.

## Cause

`Hints` drops the least recently used link, whoever caused the others.

## Fix

None was built. Shares by the link's own peer would pass the test, but a member can also begin mappings at honest peers. A mapping names only its last caller, so fair shares need it to carry a proven beginner, in a new wire format.
