package org.peerlog.datalog.engine.origin;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;

/** What a query has come to so far, over all its attempts: rows, versions and costs. */
final class ResultCollector {
  /** A peer's counts here, and later in the verdict. A member may report peers that it made up. */
  private static final int PEER_BYTES = 256;

  private static final int USUAL_PEERS = 96;

  final VisitTimes visitTimes;

  private final MemoryAccount memory;
  private final AnswerListener listener;
  private SentRows rows;
  private final Doubts doubts;
  private final NamedEpochs namedEpochs;

  /**
   * By peer. This kind of map stays fast if a member reports numbers that collide. It changes under
   * its own lock, since any thread may ask for a {@link #verdict}.
   */
  private final Map<Integer, Share> shares = LinkedHashMap.newLinkedHashMap(USUAL_PEERS);

  private final Set<Text> names = HashSet.newHashSet(USUAL_PEERS);

  /** By peer, what the checks of earlier attempts read. Only a call makes it the query's. */
  private final Map<Integer, Message.CheckedVersion> firstChecked = new HashMap<>(0);

  private long messages;
  private long bytes;
  private long confirmed;
  private CriticalPath criticalPath = CriticalPath.START;
  private OptionalInt restoredPeer = OptionalInt.empty();
  private OptionalInt narrowedPeer = OptionalInt.empty();
  private @Nullable DoubtedVersion doubted;

  private static final class Share {
    final long version;
    final long epoch;

    /** The node that first gave the version. */
    final int witness;

    /** Whether a node that is known to have a copy of the peer has given the version. */
    boolean isConfirmed;

    /** Null while the origin's directory lacks the peer. */
    @Nullable Text name;

    long factsRead;
    long tuplesShipped;
    long writtenSeconds;

    Share(long version, long epoch, int witness) {
      this.version = version;
      this.epoch = epoch;
      this.witness = witness;
    }
  }

  /** See {@link TriedRoutes#doubt}. */
  interface Doubts {
    @Nullable DoubtedVersion about(Peer peer, int node, Message.PeerWork work);
  }

  /** The epoch that the asker has named for a peer's version, if any. */
  interface NamedEpochs {
    @Nullable Long of(int peer, long version);
  }

  ResultCollector(
      MemoryAccount memory,
      AnswerListener listener,
      Doubts doubts,
      NamedEpochs namedEpochs,
      long startedAt) {
    this.visitTimes = new VisitTimes(startedAt);
    this.namedEpochs = namedEpochs;
    this.doubts = doubts;
    this.memory = memory;
    this.listener = listener;
    this.rows = new SentRows(memory, listener);
  }

  /**
   * Returns false if a report or a reply rests on another version or history of a peer than earlier
   * ones did, or than an earlier attempt may have read unheard.
   */
  boolean add(int node, List<Message.PeerWork> peers, Directory directory) {
    for (Message.PeerWork work : peers) {
      if (!work.losses().equals(LossAges.NONE) && !hasVersionOf(work.peer())) {
        if (firstChecked.get(work.peer()) instanceof Message.CheckedVersion first) {
          shareOf(first.peer(), first.version(), first.epoch(), Route.NOWHERE).isConfirmed = true;
        } else if (directory.peer(work.peer()) instanceof Peer peer
            && doubts.about(peer, node, work) instanceof DoubtedVersion doubt) {
          doubted = doubt;
          return false;
        }
      }
      Share share = shareOf(work.peer(), work.version(), work.epoch(), node);
      if (hasReturned(work.peer(), share, directory) || share.version != work.version()) {
        return false;
      }
      if (work.epoch() != 0 && share.epoch != work.epoch()) {
        restoredPeer = OptionalInt.of(work.peer());
        return false;
      }
      share.isConfirmed = share.isConfirmed || hosts(node, work.peer(), directory);
      if (work.isNarrowed() && hosts(node, work.peer(), directory)) {
        narrowedPeer = OptionalInt.of(work.peer());
      }
      if (work.writtenSeconds() > 0 && hosts(node, work.peer(), directory)) {
        share.writtenSeconds = work.writtenSeconds();
      }
      share.factsRead += work.factsRead();
      share.tuplesShipped += work.tuplesShipped();
    }
    return true;
  }

  void addCosts(long moreMessages, long moreBytes, CriticalPath path) {
    messages += moreMessages;
    bytes += moreBytes;
    criticalPath = criticalPath.longest(path);
  }

  void countConfirmed(int subgoals) {
    confirmed += subgoals;
  }

  /** For a later attempt to read, should the copies have forgotten them by then. */
  void keepChecked(Collection<Message.CheckedVersion> versions) {
    for (Message.CheckedVersion each : versions) {
      if (!hasVersionOf(each.peer()) && firstChecked.putIfAbsent(each.peer(), each) == null) {
        memory.reserve(Message.ENTRY_BYTES);
      }
    }
  }

  boolean hasCheckedVersions() {
    return !firstChecked.isEmpty();
  }

  /** Makes the version of a check one of the query's. Returns false if it has another already. */
  boolean adopt(int node, Message.CheckedVersion checked, Directory directory) {
    Share share = shareOf(checked.peer(), checked.version(), checked.epoch(), node);
    if (hasReturned(checked.peer(), share, directory)) {
      return false;
    }
    boolean agrees = share.version == checked.version() && share.epoch == checked.epoch();
    share.isConfirmed |= agrees; // A check's reply is taken only from the copy that was checked.
    return agrees;
  }

  /**
   * A peer that is removed and admitted again has a new number, so no pin reaches it. If it has
   * answered under the old one, its new share is dropped, and the query can't go on.
   */
  private boolean hasReturned(int peer, Share share, Directory directory) {
    if (share.name == null && directory.peer(peer) instanceof Peer known) {
      if (!names.add(known.name())) {
        synchronized (shares) {
          shares.remove(peer);
        }
        restoredPeer = OptionalInt.of(peer);
        return true;
      }
      share.name = known.name();
    }
    return false;
  }

  private static boolean hosts(int node, int peer, Directory directory) {
    return directory.peer(peer) instanceof Peer known && known.livesOn(node);
  }

  private Share shareOf(int peer, long version, long epoch, int witness) {
    Share share = shares.get(peer);
    if (share == null) {
      memory.reserve(PEER_BYTES);
      // A report from another history then disagrees with its own share, before any row leaves.
      share = new Share(version, requireNonNullElse(namedEpochs.of(peer, version), epoch), witness);
      synchronized (shares) {
        shares.put(peer, share);
      }
    }
    return share;
  }

  boolean hasVersionOf(int peer) {
    return shares.containsKey(peer);
  }

  /** No attempt can succeed while there is one. */
  @Nullable DoubtedVersion doubted() {
    return doubted;
  }

  /** Every witness has replied, so later attempts pin the first version. */
  void settle(DoubtedVersion doubt) {
    doubted = null;
    Message.PeerWork first = doubt.first();
    shareOf(first.peer(), first.version(), first.epoch(), Route.NOWHERE).isConfirmed = true;
  }

  /** A peer whose pinned version has come to mean other facts, so that no attempt can succeed. */
  OptionalInt restoredPeer() {
    return restoredPeer;
  }

  /** The last peer to say that its newest exports have changed its answers. */
  OptionalInt narrowedPeer() {
    return narrowedPeer;
  }

  /**
   * A message to or from the origin. One that stayed on its node has no bytes, and is not counted.
   */
  void addFrame(int frameBytes) {
    messages += frameBytes > 0 ? 1 : 0;
    bytes += frameBytes;
  }

  /** The listener has done the same. The versions stay. */
  void discardRows() {
    rows = new SentRows(memory, listener);
  }

  void startAttempt() {
    rows.startAttempt();
  }

  /**
   * Whether the present attempt has not found some row that the listener has had. At the same
   * versions, honest peers give every row again, but for a {@link #narrowedPeer}.
   */
  boolean lacksEarlierRows() {
    return !rows.areAllOfThisAttempt();
  }

  /** Gives the listener those rows that it has not had. */
  void deliver(List<Row> found) {
    rows.add(found, /* areOfWalk= */ false);
  }

  /** For one attempt's walk. */
  SentRows rows() {
    return rows;
  }

  void forgetWalk() {
    rows.forgetWalk();
  }

  /**
   * A later attempt must see the versions that the rows already sent rest on. But any member can
   * report a version for a peer that the origin has yet to hear of, and must not so have that peer
   * read its past. Such a version is left out until the directory shows whose word it was, and
   * {@link #add} refuses any other meanwhile.
   */
  List<Message.Version> versionsToPin(Directory directory) {
    List<Message.Version> versions = new ArrayList<>(shares.size());
    for (Map.Entry<Integer, Share> entry : shares.entrySet()) {
      Share share = entry.getValue();
      if (share.isConfirmed || hosts(share.witness, entry.getKey(), directory)) {
        versions.add(new Message.Version(entry.getKey(), share.version));
      }
    }
    return versions;
  }

  /** Another thread than the worker's may see costs that are a little out of date. */
  Verdict verdict(
      List<Missing> missing, IntFunction<String> nameOf, int attempts, long elapsedMillis) {
    Map<String, Long> versions = LinkedHashMap.newLinkedHashMap(shares.size());
    Map<String, Verdict.Work> work = LinkedHashMap.newLinkedHashMap(shares.size());
    long factsRead = 0;
    long tuplesShipped = 0;
    synchronized (shares) {
      for (Map.Entry<Integer, Share> entry : shares.entrySet()) {
        Share share = entry.getValue();
        String name = share.name == null ? nameOf.apply(entry.getKey()) : share.name.toString();
        versions.put(name, share.version);
        work.put(
            name,
            new Verdict.Work(
                share.factsRead, share.tuplesShipped, share.writtenSeconds, share.epoch));
        factsRead += share.factsRead;
        tuplesShipped += share.tuplesShipped;
      }
    }
    return new Verdict(
        missing,
        versions,
        new Verdict.Stats(
            rows.count(),
            shares.size(),
            messages,
            bytes,
            factsRead,
            tuplesShipped,
            confirmed,
            criticalPath.hops(),
            attempts,
            Math.min(
                criticalPath.load().queuedMillis(),
                elapsedMillis), // Others measured it, and admission trusts it.
            elapsedMillis),
        work);
  }
}
