# Stopping a sweep of part numbers

One query built 100,000 numbers, and read 500 of 500 bills ([B620](bugs/B620-guessed-numbers-open-bills.md)). A sweep had to fail by default, while honest audits stay complete.

| option | outcome |
|---|---|
| Answer only listed customers | Not built. Every member would need a new setting, and a maker does not know its customers' customers |
| A buyer's signed ticket for each part | Not built. The guesser is a buyer too, and signs its own |
| A budget of wrong numbers for all calls | Not built. One supplier's badly numbered bill would make its customers' audits incomplete at an honest maker, for a day |
| A budget for each query | Not built. Twenty smaller queries get round it |
| **A budget for the origin's own calls, with the walk exempt** | Built. Four shapes of sweep each read under 50 of 500. An audit and five forms over 12,000 mostly wrong numbers stay complete, and all but `where-used` also while their origin is refused (`SweepTest`) |

A query's text can't make the calls of a walk: only a peer's installed rules do. So the maker can tell the two apart with no change to the wire.

A number is wrong if the maker has no `part`, `raw`, `certificate` or bill for it, and does not buy it from a non-member. Our first thought was "if it is in no index". That would have let the budget tell which parts the maker buys from members.

## What it costs, and leaves

- A lookup or a few for each number that the origin asks directly. They are not in `facts_read`.
- A query that is no walk is denied once its origin's own calls have named 5,000 wrong numbers at one maker. Numbers that came from bills are forgiven ([B1153](bugs/B1153-wrong-bill-uses-up-the-guesses.md)).
- Each copy counts alone, so a sweeper has a budget at each. A restart renews one that is not used up.
- A sweep that is loaded as a bill, one from an altered node, and one of serial numbers still succeed.
