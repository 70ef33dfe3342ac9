package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;

/**
 * Gathers the sealed batches and letters that come with one attempt's reports, and sends them on in
 * {@link Round}s, one frame to a node. A hub that forty peers call then wakes once, and answers
 * once. The ledger counts each sealed batch as a message from its sender to its addressee.
 */
final class BatchRelay {
  /** So many sites would call the same nodes next, even if this round merged nothing. */
  private static final int WIDE_ROUND_NODES = 12;

  /** A round of this many leaves at once, and a bundle of this many takes no more. */
  private static final int MOST_BYTES = 1 << 20;

  /** Bundles of this mean size would save hardly a packet by waiting for a slow network. */
  private static final long FULL_BUNDLE_BYTES = 4096;

  /** Links do not say when they have drained, so what is held back looks this often. */
  static final long CONGESTION_RETRY_MILLIS = 10;

  private static final long OWN_SITE_MILLIS = 10;
  private static final long NOT_PAUSED = Long.MIN_VALUE;

  private final boolean isNetworkSlow;
  private final Round round;

  /** By addressee. */
  private final Int2ObjectMap<Outgoing> gathering = new Int2ObjectLinkedOpenHashMap<>(0);

  private final List<Outgoing> full = new ArrayList<>(0);

  /** Bundles of earlier rounds whose links were congested. */
  private final List<Outgoing> heldBack = new ArrayList<>(0);

  private long heldBackBytes;
  private long retryAt = Long.MAX_VALUE;
  private boolean isWide;

  private int ownNode = -1;
  private long pausedUntil = NOT_PAUSED;
  private boolean wasHeldUp;
  private boolean awaitsStarts;

  /** The nodes that have been sent starts since the last round. */
  private final IntSet started = new IntOpenHashSet(0);

  /** The frames that this round would have taken if all had gone directly. */
  private int sources;

  private long bytes;

  /** What one node is to get, as one {@link Message.Bundle}. Each sealed batch names its sender. */
  static final class Outgoing {
    final int node;
    final List<Message.SealedBatch> sealedBatches = new ArrayList<>(4);
    final List<Message.Letter> letters = new ArrayList<>(0);
    CriticalPath criticalPath = CriticalPath.START;
    long bytes;

    private Outgoing(int node) {
      this.node = node;
    }
  }

  BatchRelay(boolean isNetworkSlow) {
    this.isNetworkSlow = isNetworkSlow;
    round = new Round(isNetworkSlow);
  }

  /** For each report, even one without sealed batches. */
  void receive(
      int sender, List<Message.SealedBatch> reported, CriticalPath criticalPath, long now) {
    round.heardFrom(sender, now);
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
   * which is needless once that one has reported too. So the starts count as a round.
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

  /** A letter about paths rides in the next round. */
  void addLetter(Message.Letter letter, int node) {
    gathering.computeIfAbsent(node, Outgoing::new).letters.add(letter);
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
    pausedUntil = pausedUntil == NOT_PAUSED ? now + OWN_SITE_MILLIS : pausedUntil;
  }

  /** The last round ends in a moment, whoever has not reported, if anything waits for that. */
  void endRoundSoon(long now) {
    if (hasGathered()) {
      round.endBy(now + OWN_SITE_MILLIS);
    }
  }

  /** When the last round is over, whether or not there is anything for the next. */
  long roundEndsAt() {
    boolean fillsPackets =
        isNetworkSlow && bytes > FULL_BUNDLE_BYTES * Math.max(Round.LARGE_NODES, gathering.size());
    return bytes > MOST_BYTES || fillsPackets ? Long.MIN_VALUE : round.endsAt();
  }

  /** When to call {@link #takeDue}, or {@link Long#MAX_VALUE} if there is nothing to send. */
  long dueAt() {
    return Math.min(roundDueAt(), retryAt);
  }

  /** A bundle waits for a congested link, or one member could flood the link to another. */
  List<Outgoing> takeDue(long now, IntPredicate isCongested) {
    if (dueAt() > now) {
      return List.of();
    }
    List<Outgoing> candidates = new ArrayList<>(heldBack);
    if (roundDueAt() <= now) {
      candidates.addAll(takeRound(now));
    }
    heldBack.clear();
    heldBackBytes = 0;
    List<Outgoing> leaving = new ArrayList<>(candidates.size());
    for (Outgoing bundle : candidates) {
      if (isCongested.test(bundle.node)) {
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
    return bytes + heldBackBytes;
  }

  private boolean hasGathered() {
    return !gathering.isEmpty() || !full.isEmpty();
  }

  private long roundDueAt() {
    return hasGathered() ? Math.max(roundEndsAt(), pausedUntil) : Long.MAX_VALUE;
  }

  private List<Outgoing> takeRound(long now) {
    List<Outgoing> leaving = new ArrayList<>(full);
    leaving.addAll(gathering.values());
    isWide =
        2 * sources >= 3 * leaving.size() || (leaving.size() >= WIDE_ROUND_NODES && !isNetworkSlow);
    beginRound(leaving, now);
    gathering.clear();
    full.clear();
    bytes = 0;
    wasHeldUp = false;
    sources = 0;
    return leaving;
  }

  private void beginRound(List<Outgoing> leaving, long now) {
    round.begin(now);
    started.forEach(node -> round.await(node, /* hasLinks= */ true));
    started.clear();
    leaving.forEach(bundle -> round.await(bundle.node, !bundle.letters.isEmpty()));
  }
}
