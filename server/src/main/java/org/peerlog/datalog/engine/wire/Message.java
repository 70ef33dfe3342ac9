package org.peerlog.datalog.engine.wire;

import java.util.Comparator;
import java.util.List;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/** One frame between two nodes. All of a node's peers share its frames. */
public sealed interface Message {
  /** About what the heap spends on a small record, and on its place in a collection. */
  int ENTRY_BYTES = 64;

  long query();

  /** See {@link Terms#attemptId}. */
  long attempt();

  /**
   * The name of a message in reports and in the ledger. It has the sender's number, as the link or
   * the seal proved it, in place of the id's top bits. So no node can send, or claim to have
   * produced, a message under another node's name.
   */
  static long nameOf(int sender, long id) {
    return (long) sender << 48 | (id << 16 >>> 16);
  }

  static int senderOf(long name) {
    return (int) (name >>> 48);
  }

  /** Counted in the origin's ledger, and so reported once consumed. */
  sealed interface Ledgered extends Message {
    long id();
  }

  /** May be the first message of an attempt to reach a node, and so has all that opens a site. */
  sealed interface Opening extends Message permits Work, Bundle, TableCalls, VersionPins, Visit {
    byte[] terms();

    long millisLeft();
  }

  /** Of a walk's exchange, which needs no site and is outside the ledger. */
  sealed interface OfVisit extends Message permits Visit, VisitReply, EndedQueries {}

  /**
   * Subqueries and answers.
   *
   * @param terms the encoded {@link Terms}, since any message may be the first to reach a node; or
   *     {@link Terms#KNOWN}
   * @param batch written by {@link BatchWriter}
   */
  record Work(
      long query,
      long attempt,
      long id,
      byte[] terms,
      CriticalPath criticalPath,
      long millisLeft,
      byte[] batch)
      implements Ledgered, Opening {}

  /**
   * From the origin: the sealed batches that it has gathered for one node, each standing for a
   * {@link Work}.
   *
   * @param isWide whether the origin expects to save frames by sorting the sealed batches that
   *     these lead to
   * @param letters with checks of links. They are outside the ledger, and need no reply.
   */
  record Bundle(
      long query,
      long attempt,
      byte[] terms,
      CriticalPath criticalPath,
      long millisLeft,
      boolean isWide,
      List<SealedBatch> sealedBatches,
      List<Letter> letters)
      implements Opening {
    /** What an opened sealed batch stands for. */
    public Work work(long id, byte[] batch) {
      return new Work(query, attempt, id, terms, criticalPath, millisLeft, batch);
    }
  }

  /**
   * From the origin: subgoals of its walk that have no record, and so need a site. Before wire
   * version {@link Visit#FIRST_WIRE_VERSION}, all of a walk's subgoals travel so.
   *
   * @param isWide as in a {@link Bundle}
   * @param shape an encoded {@link WalkShape}
   * @param inbox of the walk's return address
   * @param calls a run of {@link WalkEntry}s
   */
  record TableCalls(
      long query,
      long attempt,
      long id,
      byte[] terms,
      CriticalPath criticalPath,
      long millisLeft,
      boolean isWide,
      byte[] shape,
      long inbox,
      long tag,
      byte[] calls)
      implements Ledgered, Opening {}

  /**
   * What a site has done for a walk since its last report, and the calls that come next.
   *
   * @param addressDigest of the return address under which it was done
   * @param entries a run of {@link WalkEntry}s
   */
  record Visited(long addressDigest, long tag, Row entries) {
    public Visited(long addressDigest, long tag, byte[] entries) {
      this(addressDigest, tag, new Row(entries, 0, entries.length));
    }

    public Visited copy() {
      return new Visited(addressDigest, tag, entries.copy());
    }
  }

  /** From the origin, as a later attempt starts: the versions that were seen of your peers. */
  record VersionPins(
      long query, long attempt, byte[] terms, long millisLeft, List<Version> versions)
      implements Opening {}

  /**
   * From the origin: the calls that were awaited at this level, as of that report, are complete.
   */
  record Release(long query, long attempt, long id, int level, int throughReport)
      implements Ledgered {}

  /**
   * From the origin: the replies that have come to this site's checks. Unlike a check, it may lead
   * to calls.
   */
  record PathReplies(long query, long attempt, long id, List<Letter> letters) implements Ledgered {}

  /** Between the nodes' mappers. It belongs to no query. */
  record Mapping(byte[] steps) implements Message {
    @Override
    public long query() {
      return 0;
    }

    @Override
    public long attempt() {
      return 0;
    }
  }

  /**
   * To the origin: what one site did since its last report.
   *
   * @param site a fresh id for the site's tables; two from one node mean that tables were lost
   * @param consumed by {@link #nameOf}
   * @param waiting the levels at which the site now has negations or aggregates waiting
   * @param batch the message that {@code produced} lists for the origin's node, if there is one
   * @param sealedBatches those of the produced messages that the origin is to pass on
   * @param rows of the answer. Only the origin's own site has any, so they never cross the wire.
   */
  record Report(
      long query,
      long attempt,
      long site,
      int sequence,
      CriticalPath criticalPath,
      long[] consumed,
      List<Produced> produced,
      int[] waiting,
      List<PeerWork> peers,
      List<Failure> failures,
      long messages,
      long bytes,
      byte[] batch,
      List<SealedBatch> sealedBatches,
      PathNotes paths,
      List<Visited> visited,
      List<Row> rows)
      implements Message {
    /** Roughly, and but for the rows, which never wait. */
    public long memoryBytes() {
      long entries = (long) consumed.length + produced.size() + waiting.length + peers.size();
      long total = ENTRY_BYTES * (1 + entries) + paths.memoryBytes() + batch.length;
      for (Produced message : produced) {
        total += (long) ENTRY_BYTES * message.otherPeers.size();
      }
      for (SealedBatch sealedBatch : sealedBatches) {
        total += sealedBatch.memoryBytes();
      }
      for (Visited each : visited) {
        total += ENTRY_BYTES + each.entries.bytes().length;
      }
      for (Failure failure : failures) {
        total += failure.missing.memoryBytes();
      }
      return total;
    }
  }

  /** To the origin, from a site, outside its reports. */
  sealed interface Notice extends Message {}

  /** The site has met a fault. */
  record Fault(long query, long attempt, FaultCause cause) implements Notice {}

  /** The site has waited for other queries for a third of its time. It is kept. */
  record Overloaded(long query, long attempt) implements Notice {}

  /**
   * The site has been open for so long, and asks whether the attempt is over. The origin replies
   * with {@link Renew} or {@link Finish}.
   */
  record LeaseDue(long query, long attempt, int ageMillis) implements Notice {}

  /** From the origin, when nothing has moved for a while: probe the links that you have used. */
  record Check(long query, long attempt) implements Message {}

  /** From the origin, to a site that has asked: the attempt goes on, so keep its tables. */
  record Renew(long query, long attempt) implements Message {}

  /**
   * From the origin: drop this attempt's state.
   *
   * @param mayRetry whether the query goes on, so that the versions it has read must be kept
   */
  record Finish(long query, long attempt, boolean mayRetry) implements Message {
    /** The whole query is over. */
    public Finish(long query, long attempt) {
      this(query, attempt, false);
    }
  }

  /**
   * From the origin, which has lost sight of a copy of each of these peers: keep your present
   * versions for this query. If that copy has died, no write can have passed since, so they are the
   * versions that it may have read without saying so.
   */
  record Hold(long query, int originPeer, String token, long millisLeft, List<Integer> peers)
      implements Message {
    @Override
    public long attempt() {
      return 0;
    }
  }

  /**
   * From the origin, between attempts: which version of this peer did the query first read on your
   * node? A node still knows that when the copy has left it.
   */
  record Recall(long query, int peer) implements Message {
    @Override
    public long attempt() {
      return 0;
    }
  }

  /**
   * To the origin, in reply to a {@link Recall}.
   *
   * @param hasRead if not, the version and its epoch mean nothing
   * @param knownMillis for how long the node has forgotten no query's versions
   */
  record Recalled(long query, int peer, boolean hasRead, long version, long epoch, long knownMillis)
      implements Message {
    @Override
    public long attempt() {
      return 0;
    }
  }

  /**
   * From the origin, between attempts: is your copy of this peer serving? Silence means no.
   *
   * @param attempt here only a number for the reply to repeat
   */
  record Poll(long query, long attempt, int peer) implements Message {}

  /** To the origin, in reply to a {@link Poll}: it is. */
  record Serving(long query, long attempt) implements Message {}

  /**
   * To the origin, just before a fault for a copy that is not serving: nor are these. A node that
   * is starting has many, and an attempt would find only one.
   */
  record NotServing(long query, long attempt, List<Integer> peers) implements Message {}

  /**
   * From the origin, to a node that has reported a failed link: does it work again? Silence means
   * no.
   *
   * @param attempt here the node at the link's other end
   */
  record LinkPoll(long query, long attempt) implements Message {}

  /** To the origin, in reply to a {@link LinkPoll}: it does. */
  record LinkWorks(long query, long attempt) implements Message {}

  /**
   * A message that a site has sent. Work left over counts as one to itself.
   *
   * @param level the deepest that the message works at
   * @param peer one that it is for, to be named if it is never consumed
   * @param otherPeers the rest of those
   */
  record Produced(long id, int node, int level, int peer, List<Integer> otherPeers) {
    public Produced(long id, int node, int level, int peer) {
      this(id, node, level, peer, List.of());
    }

    /**
     * @param peers at least one
     */
    public static Produced of(long id, int node, int level, List<Integer> peers) {
      return new Produced(id, node, level, peers.getFirst(), peers.subList(1, peers.size()));
    }

    public int peerCount() {
      return 1 + otherPeers.size();
    }

    public int peerAt(int index) {
      return index == 0 ? peer : otherPeers.get(index - 1);
    }
  }

  /**
   * A batch that travels by way of the origin, which can't read it.
   *
   * @param node the addressee on the way to the origin, and the sender on the way from it
   */
  record SealedBatch(int node, long id, byte[] sealed) {
    /**
     * Binds a seal to one message of one attempt. It is a digest, so that no choice of id makes up
     * for another attempt.
     */
    public static long context(long attempt, long id) {
      return Digests.of(new ByteWriter(2 * Long.BYTES).putLong(attempt).putLong(id));
    }

    public int memoryBytes() {
      return ENTRY_BYTES + sealed.length;
    }
  }

  /**
   * What a site has to say about paths.
   *
   * @param versions those that checks have pinned. They are not yet the query's.
   * @param reliedOn the peers whose replies the site has followed, so that their versions now are
   * @param lossMillis how long ago this node, before the site opened, last forgot readers of an
   *     earlier version than one that the site has just read; or {@link LossAges#NEVER}
   */
  record PathNotes(
      List<Letter> checks,
      List<Letter> replies,
      List<CheckedVersion> versions,
      List<Integer> reliedOn,
      long lossMillis) {
    public static final PathNotes NONE = new PathNotes(List.of(), List.of(), List.of(), List.of());

    public PathNotes(
        List<Letter> checks,
        List<Letter> replies,
        List<CheckedVersion> versions,
        List<Integer> reliedOn) {
      this(checks, replies, versions, reliedOn, LossAges.NEVER);
    }

    public PathNotes withLoss(long millis) {
      return millis == lossMillis
          ? this
          : new PathNotes(checks, replies, versions, reliedOn, millis);
    }

    long memoryBytes() {
      long total = (long) ENTRY_BYTES * (versions.size() + reliedOn.size());
      for (Letter letter : checks) {
        total += letter.memoryBytes();
      }
      for (Letter letter : replies) {
        total += letter.memoryBytes();
      }
      return total;
    }
  }

  /**
   * Checks of links, or the replies, on their way between two sites. Unless one of those is the
   * origin's, it is sealed.
   *
   * @param node the addressee on the way to the origin, and the sender on the way from it
   */
  record Letter(int node, byte[] bytes) {
    public long memoryBytes() {
      return (long) ENTRY_BYTES + bytes.length;
    }
  }

  record CheckedVersion(int peer, long version, long epoch) {}

  record Version(int peer, long version) {}

  /**
   * @param epoch of the version, in a site's first report of the peer, and afterwards 0
   * @param losses given only in a retry, for a peer that the origin has not pinned
   * @param isNarrowed whether its newest exports have made it show less than this version would
   * @param writtenSeconds when the version was written, since 1970. It is 0 if it is not known, or
   *     has been reported, and before wire version {@link #FIRST_WITH_TIMES}.
   */
  record PeerWork(
      int peer,
      long version,
      long epoch,
      long factsRead,
      long tuplesShipped,
      LossAges losses,
      boolean isNarrowed,
      long writtenSeconds) {
    public static final int FIRST_WITH_TIMES = 18;

    public PeerWork(int peer, long version, long epoch, long factsRead, long tuplesShipped) {
      this(
          peer,
          version,
          epoch,
          factsRead,
          tuplesShipped,
          LossAges.NONE,
          /* isNarrowed= */ false,
          0);
    }

    public PeerWork(
        int peer,
        long version,
        long epoch,
        long factsRead,
        long tuplesShipped,
        LossAges losses,
        boolean isNarrowed) {
      this(peer, version, epoch, factsRead, tuplesShipped, losses, isNarrowed, 0);
    }

    public PeerWork with(LossAges ages) {
      return new PeerWork(
          peer, version, epoch, factsRead, tuplesShipped, ages, isNarrowed, writtenSeconds);
    }

    public PeerWork writtenAt(long seconds) {
      return new PeerWork(
          peer, version, epoch, factsRead, tuplesShipped, losses, isNarrowed, seconds);
    }
  }

  /**
   * Something at this level can never be complete. Comparable for the same reason as {@link
   * Missing}.
   */
  record Failure(int level, Missing missing) implements Comparable<Failure> {
    private static final Comparator<Failure> ORDER =
        Comparator.comparingInt(Failure::level).thenComparing(Failure::missing);

    @Override
    public int compareTo(Failure other) {
      return ORDER.compare(this, other);
    }
  }
}
