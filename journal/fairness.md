# One rule for sharing a node

## The problem

Workers, admission, memory, connections, handshakes and planning each had a table of members and tokens, and a rule of their own. Who was asking was a
`Requester` in one place, an `Asker` in another, and a list of two fields in a third. The rules had holes. A worker called a token heavy only if it had used at least half
of its member's mean, so a member that made up a name for each query was never heavy. Turns at planning went round by count, and a request waited for one without a limit.

## The rule

An `Asker` is a member and, within it, a token. Things are shared between members first, and then between a member's tokens. There are only two kinds of thing.

| kind | counted in | the rule | used for |
|---|---|---|---|
| what is held | `Shares` | when it runs out, the largest token of the largest member gives some back | memory, connections |
| what is spent | `Usage`, which halves at intervals | the next turn goes to the least-served token of the least-served member (`FairQueue`) | workers, admission (where no usage is counted, so tokens take turns), planning, uploads, handshakes, long answers |

We did not build start-time fair queueing, which is the usual choice. It needs no decay, but it remembers nothing of a token that has no work waiting, and the workers
must know whether a token is heavy when its next query arrives.

**Made-up names.** Other nodes have only a member's word for a token's name. So a token is heavy if it has used the threshold itself, or if its member's tokens have,
leaving out the largest. One busy token then does not make its neighbours heavy, and new names buy a member one more threshold of time at the most. A token that has used under half the threshold may leave out three busy ones ([why](isolation.md)). The price is that beside *four* busy
tokens of its own member, a modest one is heavy too. It then goes first among the heavy, since it is the least served. `Usage` keeps 256 names for a member, and counts the rest as one.

An origin also limits how many queries each token runs at once. That [window](admission.md#the-control-now) divides nothing between tokens, and is only a bound on work whose cost is not yet known.

## Losing memory: 429 or `limit`

Every query that lost its memory used to end with `limit`, even if it would have run alone. The node can't know how large a query would have become, so it judges by what the query has.
It is too big in itself if its accounts on that node hold seven eighths of what an idle node could give it. A runaway beside small queries passes that mark. A query that needs between
seven eighths and all of it may be told `limit` wrongly, and a runaway on a node where others hold over an eighth gets 429 each time.

Once the answer has begun, 429 can't be sent. The options were these, and the reasons are arguments and not measurements.

| option | |
|---|---|
| End with `limit` or `deadline` | It tells the auditor to change a query that is sound, and the interface says that load is never a reason. |
| Hold back every answer until its verdict | Large answers would lose streaming, and take the very memory that is short. |
| Always start again, and never refuse | A flood of large queries would run several times over, where one 429 each would have ended it. |
| Refuse while that is possible. After that, start again, and in the end close the connection with no verdict | Built first, since a stream with no verdict is already a failure to every client. But a live node promises a verdict, and on two cores a black-box check of long texts met the silence. The client also could not tell it from a crash. |
| **The same, but end with `limit`, and a `detail` that says that others needed the memory** | Kept. In this one case load is a reason, which we prefer to breaking the promise of a verdict. |

The pause before starting again doubles from 0.5 s. With a fixed pause, two large queries would displace each other until their deadlines, since it is the larger that is revoked.
A query can't start again if what it lost is the origin's record of the rows already sent. That record, and the unsent rows, now go to disk eight times sooner when the node is over half full.

## What we got wrong

- We thought that finding the largest holder by a scan was cheap, since a node has few queries. A hostile member opens ten thousand small sites, and each new one then caused a scan of them all,
  under the budget's lock. The fuzzer stalled a node for over two minutes. Tokens and accounts are now kept in order of size.
- A token whose accounts had been revoked counted as holding nothing, though its memory was not yet free. It could take the room that was meant for a modest token of the same member.
