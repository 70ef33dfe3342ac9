# B3888: an answer can't be repeated with its `admitted` once the newest member has left

- Status: mended
- Promises: P20
- Tests: SignedDirectoryTest, QueryTest, forms/repetition_is_refused_once_the_newest_member_has_left.py

## How it showed

Once the member that joined last has left, every earlier form's answer that you repeat with its `admitted`, as the manual says, gets 400. That holds though it never used that member, and until another joins.
An independent test found it at 0238e701. It is a regression from the fix of B3007, for a client that sends back what the verdict gives. B3843 covers only an answer whose member in `outside` has left. `verify` does not send the field here.

## Cause

`admitted` is `Directory.peerIdLimit`, the highest present number plus one, so it falls. `SavedQuery.amongFirst` can't tell that from a node that is behind. A repetition also gives a lower `admitted` than it was asked with.

## Fix

The signed directory has always had the authority's next number, so `admitted` is now that, and never falls. A repetition gives back the one that it was asked with. No format changes, and it costs nothing. The case showed the bug before the fix.
`Query.repeating` and the console send `admitted` with a form. A node signs only for its present members, so `Query.signed` drops it.
