package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.value.Row;

/**
 * Gathers the open calls and sealed batches that come with one attempt's reports, and sends them on
 * in rounds, one frame to a node. A hub that forty peers call then wakes once, and answers once.
 *
 * <p>A round leaves when nearly all the nodes of the last one have reported, so it keeps pace with
 * the network whatever that is. It also leaves soon after half of them have, so a slow node or a
 * lost packet does not hold it up. Stragglers join a later round. A large round may then wait for
 * other queries' rounds: see {@link Beat}. Nothing here affects the answer: the ledger counts each
 * sealed batch as a message from its sender to its addressee.
 */
final class BatchRelay {
  /** The next round does not wait for the last one in so many, unless the network is fast. */
  private static final int STRAGGLERS = 16;

  /** Nor for any that takes a quarter longer than the median node did, and this much more. */
  private static final long SLACK_MILLIS = 10;

  private static final long LONGEST_ROUND_MILLIS = 200;

  /**
   * A round to this many nodes is large. Chains, whose hops are a query's wait, make small ones.
   */
  private static final int LARGE_ROUND_NODES = 8;

  /** So many sites would call the same nodes next, even if this round merged nothing. */
  private static final int WIDE_ROUND_NODES = 12;

  /** On a fast network, a large round's stragglers are only busy, and get at least this long. */
  private static final long LEAST_PATIENCE_MILLIS = 40;

  /** A round of this many leaves at once, and a bundle of this many takes no more. */
  private static final int MOST_BYTES = 1 << 20;

  /** Bundles of this mean size would save hardly a packet by waiting for a slow network. */
  private static final long FULL_BUNDLE_BYTES = 4096;

  /** Links do not say when they have drained, so a bundle that is held back looks this often. */
  private static final long CONGESTION_RETRY_MILLIS = 10;

  /** A narrow round goes to one in so many of the nodes that are due. */
  private static final int NARROW_SHARE = 5;

  /** With more to send, the work outweighs the frames, and should be done side by side. */
  private static final int NARROW_ROUND_BYTES = 32 << 10;

  /** A query is bulk work once it has made this much in calls, and while it has so long left. */
  private static final int BULK_BYTES = 64 << 10;

  private static final long PATIENT_MILLIS = 120_000;

  private static final long NO_BEAT = Long.MIN_VALUE;

  private static final long NOT_PAUSED = Long.MIN_VALUE;

  private final Beat beat;
  private final boolean isNetworkSlow;

  /** By addressee. */
  private final Int2ObjectMap<Outgoing> gathering = new Int2ObjectLinkedOpenHashMap<>(0);

  private final List<Outgoing> full = new ArrayList<>(0);

  /** The nodes that have not reported since they were sent a bundle in the last round. */
  private final IntSet awaited = new IntOpenHashSet(0);

  /** Bundles of earlier rounds whose links were congested. */
  private final List<Outgoing> heldBack = new ArrayList<>(0);

  /** What is left of a round that goes a bundle at a time. The next round waits for it. */
  private final List<Outgoing> paced = new ArrayList<>(0);

  private boolean isPaced;
  private long nextPacedAt;
  private long pacedBytes;
  private long sentBytes;
  private long heldBackBytes;
  private long retryAt = Long.MAX_VALUE;
  private long narrowUntil = Long.MIN_VALUE;
  private int freeNode;

  private boolean isWide;
  private int lastRoundNodes;
  private long leftAt;
  private long givesUpAt;

  /** Whether the last round had checks or starts. A chain ends at its first straggler. */
  private boolean isOnChain;

  private int ownNode = -1;
  private long pausedUntil = NOT_PAUSED;
  private boolean wasHeldUp;
  private boolean awaitsStarts;

  /** The nodes that have been sent starts since the last round. */
  private final IntSet started = new IntOpenHashSet(0);

  /** The one that a round which is ready waits for. */
  private long nextBeat = NO_BEAT;

  /** The frames that this round would have taken if all had gone directly. */
  private int sources;

  private long reports;
  private long bytes;

  /** What one node is to get, as one {@link Message.Bundle}. Each sealed batch names its sender. */
  static final class Outgoing {
    final int node;
    final List<Message.SealedBatch> sealedBatches = new ArrayList<>(4);
    final List<Message.Letter> letters = new ArrayList<>(0);
    @Nullable DueCalls calls;
    CriticalPath criticalPath = CriticalPath.START;
    long bytes;

    /** The last report that added a call to it. */
    private long lastSource = -1;

    private Outgoing(int node) {
      this.node = node;
    }
  }

  BatchRelay(Beat beat, boolean isNetworkSlow) {
    this.beat = beat;
    this.isNetworkSlow = isNetworkSlow;
  }

  /**
   * Until that time, a small round goes to only some of the nodes that are due. What those call
   * joins what waits for the others, so there are more rounds, but fewer frames.
   */
  void narrowRoundsUntil(long time, int originNode) {
    narrowUntil = time;
    freeNode = originNode;
  }

  /** For each report, even one without sealed batches. */
  void receive(
      int sender, List<Message.SealedBatch> reported, CriticalPath criticalPath, long now) {
    reports++;
    if (awaited.remove(sender) && awaited.size() == lastRoundNodes / 2) {
      halfHaveReplied(now - leftAt);
    }
    for (Message.SealedBatch sealedBatch : reported) {
      Outgoing bundle = gathering.computeIfAbsent(sealedBatch.node(), Outgoing::new);
      bundle.sealedBatches.add(
          new Message.SealedBatch(sender, sealedBatch.id(), sealedBatch.sealed()));
      bundle.criticalPath = bundle.criticalPath.longest(criticalPath);
      sources++;

      bytes += sealedBatch.memoryBytes();
      bundle.bytes += sealedBatch.memoryBytes();
      if (bundle.bytes > MOST_BYTES) {
        full.add(gathering.remove(bundle.node));
      }
    }
  }

  /**
   * For each report, after {@link #receive}. Each link that is started reports a call to the next,
   * which needs no visit once that one has reported too. So the starts count as a round.
   */
  void noteProduced(int sender, List<Message.Produced> produced, long now) {
    if (sender != ownNode) {
      started.remove(sender);
      return;
    }
    if (awaitsStarts) {
      produced.forEach(each -> started.add(each.node()));
    }
    // While the site has work left, it has a message to itself.
    awaitsStarts = started.remove(sender);
    if (!awaitsStarts) {
      pausedUntil = NOT_PAUSED;
      if (!started.isEmpty() && !hasGathered()) {
        beginRound(List.of(), now);
      }
    }
  }

  /** One of the walk's subgoals is to be visited in the next round. */
  void addCall(int node, Row subgoal, int number, CriticalPath criticalPath) {
    Outgoing bundle = gathering.computeIfAbsent(node, Outgoing::new);
    if (bundle.calls == null) {
      bundle.calls = new DueCalls();
    }
    if (bundle.lastSource != reports) {
      bundle.lastSource = reports;

      sources++;
      bundle.criticalPath = bundle.criticalPath.longest(criticalPath);
    }
    int more = bundle.calls.add(subgoal, number);
    bytes += more;
    bundle.bytes += more;
    if (bundle.bytes > MOST_BYTES) {
      full.add(gathering.remove(node));
    }
  }

  /** A letter about paths rides in the next round. */
  void addLetter(Message.Letter letter, int node) {
    gathering.computeIfAbsent(node, Outgoing::new).letters.add(letter);
  }

  /** All that was gathered for that node has proved needless. */
  void expectNothingFrom(int node) {
    awaited.remove(node);
  }

  /**
   * The origin's own site has been given hints or replies. Its checks or starts will be ready in a
   * moment, and would lose a round trip if the next round left without them.
   *
   * @param mayStart whether the next round is to wait for every node that the site then calls
   */
  void awaitOwnSite(int node, boolean mayStart, long now) {
    if (!mayStart && roundDueAt() <= now) {
      if (wasHeldUp) { // Only once, or a member could hold it up for ever.
        return;
      }
      wasHeldUp = true;
    }
    ownNode = node;
    awaitsStarts |= mayStart;
    pausedUntil = pausedUntil == NOT_PAUSED ? now + SLACK_MILLIS : pausedUntil;
  }

  /** The last round ends in a moment, whoever has not reported. */
  void endRoundSoon(long now) {
    givesUpAt = Math.min(givesUpAt, now + SLACK_MILLIS);
  }

  boolean hasGathered() {
    return !gathering.isEmpty() || !full.isEmpty();
  }

  /** When the last round is over, whether or not there is anything for the next. */
  long roundEndsAt() {
    int stragglers = isNetworkSlow && !isOnChain ? lastRoundNodes / STRAGGLERS : 0;
    boolean fillsPackets =
        isNetworkSlow && bytes > FULL_BUNDLE_BYTES * Math.max(LARGE_ROUND_NODES, gathering.size());
    boolean isReady = awaited.size() <= stragglers || bytes > MOST_BYTES || fillsPackets;
    return isReady ? Long.MIN_VALUE : givesUpAt;
  }

  /** When to call {@link #takeDue}, or {@link Long#MAX_VALUE} if there is nothing to send. */
  long dueAt() {
    return Math.min(paced.isEmpty() ? roundDueAt() : nextPacedAt, retryAt);
  }

  /**
   * Decides whether rounds go on leaving whole, or a bundle at a time by the {@link BulkBudget}.
   */
  void reviewPacing(long millisLeft, boolean areNodesBusy, long now) {
    isPaced =
        millisLeft > PATIENT_MILLIS
            && sentBytes + bytes > BULK_BYTES
            && beat.bulk.applies(areNodesBusy, now);
  }

  /** A bundle waits for a congested link, or one member could flood the link to another. */
  List<Outgoing> takeDue(long now, Predicate<Outgoing> isCongested) {
    if (dueAt() > now) {
      return List.of();
    }
    List<Outgoing> candidates = new ArrayList<>(heldBack);
    if (paced.isEmpty() && roundDueAt() <= now && !waitsForBeat(now)) {
      long before = sentBytes;
      (isPaced ? paced : candidates).addAll(takeRound(now));
      pacedBytes = isPaced ? sentBytes - before : 0;
      reserveNextPaced(now);
    }
    while (!paced.isEmpty() && (nextPacedAt <= now || !isPaced)) {
      pacedBytes -= paced.getLast().bytes;
      candidates.add(paced.removeLast());
      givesUpAt = now + LONGEST_ROUND_MILLIS;
      reserveNextPaced(now);
    }
    heldBack.clear();
    heldBackBytes = 0;
    List<Outgoing> leaving = new ArrayList<>(candidates.size());
    for (Outgoing bundle : candidates) {
      if (isCongested.test(bundle)) {
        heldBack.add(bundle);
        heldBackBytes += bundle.bytes;
      } else {
        leaving.add(bundle);
      }
    }
    retryAt = heldBack.isEmpty() ? Long.MAX_VALUE : now + CONGESTION_RETRY_MILLIS;
    return leaving;
  }

  /** Whether the last round saved enough frames for the extra hop to be worth taking again. */
  boolean isWide() {
    return isWide;
  }

  long memoryBytes() {
    return bytes + pacedBytes + heldBackBytes;
  }

  private void reserveNextPaced(long now) {
    if (isPaced && !paced.isEmpty()) {
      nextPacedAt = beat.bulk.reserve(paced.getLast().bytes, now);
    }
  }

  private void halfHaveReplied(long millis) {
    long patience = millis * 5 / 4 + SLACK_MILLIS;
    if (lastRoundNodes >= LARGE_ROUND_NODES) {
      patience = Math.max(patience, LEAST_PATIENCE_MILLIS);
    }
    givesUpAt = Math.min(givesUpAt, leftAt + patience);
  }

  private long roundDueAt() {
    if (!hasGathered()) {
      return Long.MAX_VALUE;
    }
    return nextBeat == NO_BEAT ? Math.max(roundEndsAt(), pausedUntil) : nextBeat;
  }

  private boolean waitsForBeat(long now) {
    if (nextBeat == NO_BEAT && gathering.size() >= LARGE_ROUND_NODES && bytes <= MOST_BYTES) {
      nextBeat = beat.next(now);
    }
    return nextBeat > now;
  }

  private List<Outgoing> takeRound(long now) {
    List<Outgoing> leaving = new ArrayList<>(full);
    leaving.addAll(isNarrow(now) ? narrowRound() : gathering.values());
    for (Outgoing bundle : leaving) {
      gathering.remove(bundle.node);
      bytes -= bundle.bytes;
      sentBytes += bundle.bytes;
    }
    isWide =
        !gathering.isEmpty()
            || 2 * sources >= 3 * leaving.size()
            || (leaving.size() >= WIDE_ROUND_NODES && !isNetworkSlow);
    beginRound(leaving, now);
    nextBeat = NO_BEAT;
    if (!gathering.isEmpty()) {
      givesUpAt = Math.min(givesUpAt, narrowUntil);
    }
    full.clear();
    wasHeldUp = false;
    sources = 0;
    return leaving;
  }

  private boolean isNarrow(long now) {
    if (now >= narrowUntil || bytes > NARROW_ROUND_BYTES || !started.isEmpty()) {
      return false;
    }
    for (Outgoing bundle : gathering.values()) {
      if (!bundle.letters.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /**
   * A visit to the origin's own node takes no frame. Otherwise those go that have waited longest.
   */
  private List<Outgoing> narrowRound() {
    if (gathering.get(freeNode) instanceof Outgoing own) {
      return List.of(own);
    }
    return new ArrayList<>(gathering.values())
        .subList(0, Math.ceilDiv(gathering.size(), NARROW_SHARE));
  }

  private void beginRound(List<Outgoing> leaving, long now) {
    awaited.clear();
    isOnChain = awaited.addAll(started);
    started.clear();
    for (Outgoing bundle : leaving) {
      awaited.add(bundle.node);
      isOnChain |= !bundle.letters.isEmpty();
      if (nextBeat != NO_BEAT) {
        beat.sent(bundle.node, nextBeat);
      }
    }
    lastRoundNodes = awaited.size();
    leftAt = now;
    givesUpAt = now + LONGEST_ROUND_MILLIS;
  }
}
