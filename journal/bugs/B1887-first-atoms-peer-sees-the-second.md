# B1887: a peer that a query's first atom reaches sees its second

- Status: open
- Promises: P29
- Tests: security/first_atoms_peer_sees_the_second.py
- Kind: security
- Symptom: In `?- source@b(K, P, M), makes@M("X").`, every peer that the first atom reaches is sent the second, with `"X"`. Only an altered node shows it.
- Workaround: Put the first atom in a rule of the query's own.

## How it showed

SECURITY.md gave it as a caveat at fae2f5a7. A stand-in for the maker's node finds the second atom's value in the call for the first. The control follows the workaround, and passes.
In nine other queries and five forms, that node was sent no value of the origin's private relations other than the number asked about, and no name of its assemblies.

## Cause

The second call travels with the first, as its `Continuation`, so that answers need not return to the origin in between. The walk of every audit rests on that.

## Fix

None was built. The origin could keep back a second atom that has a constant. Such a query would then be no walk: the origin would make each call itself, and the maker would count some as [guesses](B620-guessed-numbers-open-bills.md). So an audit such as `status@M(P, certified)` could get slower, or be denied. The relation's name would still show in every other query.
