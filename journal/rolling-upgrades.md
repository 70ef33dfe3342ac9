# Rolling upgrades

**The problem.** `Hello` demanded one wire version, so every change meant that all members stopped together. An old node was only "out of reach". Every build called itself 0.1.0, and opening a folder raised its format at once, so there was no way back.

## The wire

| option | verdict |
|---|---|
| One version for the consortium, signed into the directory, as etcd and CockroachDB have a cluster version | Not built. Those have one operator. Here the slowest of 400 companies would hold all back, and the administrator, who is offline, can't see who has upgraded |
| A range for each lane | Not built. A release changes all at once anyway, and three ranges make nine cases |
| One range, and each link uses the newest version that both ends know | Chosen. It needs no coordination |

The hello's first field is still the newest version, and new fields go at its end. So 0.2.0 reads the hellos of 8997f7a2 (wire 15) and f03994f (wire 8), and can name them. A frame for a link that is down must be in the oldest version, since it waits for whichever release answers.

The weakness is that query frames pass through third nodes. A new form of a relayed batch must suit its last reader, which nothing checks yet. If that proves hard, put the attempt's version in its `Terms`.

## The disk

`disk-format` is in the node's folder and not in `data/`, so that a copy that is rebuilt after a lost disk is also in the old format. A confirmation takes effect at the next start: a store's format is then a constant, at the cost of one more restart, as in Kafka.
The step from format 3 to 4 does not wait for a confirmation. The directory, the copies' records and the wire all broke with it, so there was no way back to keep.

Store format 1 (f03994f) is converted in place. I first meant to export each peer through the old build, which would have lost its versions and tokens. But the facts' bytes had not changed: only long keys have moved to their own column family, and schemas lost a mark.
Trying a whole folder then showed three more breaks, which a store alone would not have: `owners.txt` had a column more, tokens had no checksum and were dropped as damaged, and (by reading the code) the disclosure log had an older block.
A crashed node's `commits/` is not replayed. The node refuses it, and asks for one clean stop.

## Testing it with one release

There is no second release yet, and code that speaks a dead version only for a test would be waste. So the promise check compiles a stand-in: the same jar with one more wire version and disk format, in which every frame has a prefix that this release can't read.
The recorded frames are decoded, compared field by field, and encoded again. They do not cover a walk's reply entries, path walks' steps, the load note, or what is sealed.

The scenario has run twice, both times with seed 5206. With six untrained nodes on two cores, it failed: nothing was wrong or lost, but 4 of 7,385 answers missed their deadline, and failovers and refusals came late.
In CI, on a later commit, with four cores for the nodes and both builds trained, it passed with no violation: 5,617 complete answers, and 32,362 frames in the new version. I take the first for starvation, but did not run `rolling` on those two cores to show it.
