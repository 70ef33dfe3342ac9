# A retry never reads a later version

## The problem

The brief promises the fixpoint over each peer's facts as they were when it first received the query. [B22](bugs/B22-retry-reads-a-later-version.md) left three ways to break that:
the copy that had read the query died before the next write, a full node took the memory of a query that was between attempts, or a copy had over 3,000 readers. In each, the retry was complete at a later version.

B22 also proves that no complete answer is right if the first copy died in silence and the peer was then written: nobody can tell that run from one in which the query never arrived.
The brief outranks our own promise that one copy is enough (P34), so such a retry must be incomplete. The work was in making that rare.

## What we built

**The survivor holds its version.** A write needs both copies. So from a copy's death until its return, its partner is still at the version that the dead one read. When an origin loses a node, each of its open queries
sends `Hold` to the partners, for those peers that one of its routes put on that node and that it has no version of. The partner reads the peer as a call would, and the existing mechanism keeps that version.
The peer has then received the query before any write, in both of the proof's runs. The retry may come to it as late as it likes.
A retry under a directory that has moved one copy does the same at the copy that stays.

**Each copy remembers its losses.** A `ReaderLoss` says that one copy forgot readers of one version, by some time, perhaps only of one origin. A restart is one, and so are a full node, a reader beyond its share, and
a kept version that is pushed out while its query may be open. Copies tell each other at each meeting and before each write, and save the list with the kept versions.
A restarted copy does not know which version its dead process served. A serving partner does. If both restarted, it is the later of the two versions that they knew to be on both disks.

**The origin decides.** In a retry, a site reports with each unpinned version how long ago each copy last lost readers of an earlier one. The origin doubts the version only if an attempt that was given up with work outstanding
was routed to that same copy, and began before the loss. It then ends the query before it applies that report, so no row rests on the version. The reason is `version_gone`, since the interface fixes the list of reasons.

So a kill costs an answer only if the origin reaches neither copy from the death until after the next write: it is paused or cut off for a whole restart, or both copies die.

## What we rejected

- **The survivor answers at the version that it had when it lost its partner,** however late the retry comes. No answer would be incomplete while one copy stayed up. But in the proof's second run the peer first receives the query
  after the write, and this answer could lack an acknowledged revocation. It breaks the same promise from the other side.
- **The site decides, from the time left in its frame.** A frame that waits in a paused node's socket makes the query look younger, and the loss is missed. At the origin, delay makes the attempt look older, which is the safe error. No two clocks are compared.
- **"A restart since the asking, and a write since the asking."** It needs no version in a loss. But a busy peer is always written between the asking and the death, so it would doubt the very version that the survivor holds.
- **The time at which the partner noticed the restart.** That is a moment before writes resume, so every query that the returning copy turned away while it caught up would be doubted. The loss is dated by the new process's start.
- **A mapped file of readers, written before each read.** After SIGKILL the restarted copy would know its readers exactly. After a power cut or with a copied disk it would believe a short list, and all of the above would still be needed.
- **Every pushed-out version as a loss.** Nothing says when a kept version's query ends, so a busy peer pushes them out all the time. A query that was not named before the last two writes is over, or is a loss already.

## Limits

- The saved times are by the wall clock. If both copies restart twice within one query, and a clock is set forward in between, the first loss can look too old.
- A write that was on both disks, and not yet acknowledged, when the query arrived counts as before it, whichever copy answers.
- A member that fills a node's memory in an origin's name can make that origin's retries incomplete at peers that are being written. It can't make one wrong.

## Tests

`FirstVersionTest` has the three forms, the survivor's hold, and three restarts that must cost nothing. `CopiesTest` has the exchange between real copies. The simulation now runs the real `Readers`,
and judges that no version is later than the peer's at its first receipt. Its writes do not wait for a dead copy, so it meets the incomplete verdict far more often than nodes do.
