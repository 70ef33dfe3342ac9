package org.peerlog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Message;

/**
 * Gathers the sealed batches that come with one attempt's reports, and sends them on in rounds, one
 * frame to a node. A hub that forty peers call then wakes once, and answers once.
 *
 * <p>A round leaves when nearly all the nodes of the last one have reported, so it keeps pace with
 * the network whatever that is. Stragglers join a later round. Nothing here affects the answer: the
 * ledger counts each sealed batch as a message from its sender to its addressee.
 */
final class BatchRelay {
  /** The next round does not wait for the last one in so many. */
  private static final int STRAGGLERS = 16;

  /** Nor for any that takes this long, and three times as long as the median did. */
  private static final long SLACK_MILLIS = 20;

  private static final long LONGEST_ROUND_MILLIS = 200;

  /** A round of this many leaves at once, and a sack of this many takes no more. */
  private static final int MOST_BYTES = 1 << 20;

  /** By addressee. */
  private final Int2ObjectMap<Sack> sacks = new Int2ObjectLinkedOpenHashMap<>(0);

  private final List<Sack> full = new ArrayList<>(0);

  /** The nodes that have not reported since they were sent a bundle in the last round. */
  private final IntSet awaited = new IntOpenHashSet(0);

  private int lastRoundNodes;
  private long leftAt;
  private long givesUpAt;
  private int sealedBatches;
  private long bytes;

  /** What one node is to get, as one {@link Message.Bundle}. Each sealed batch names its sender. */
  static final class Sack {
    final int node;
    final List<Message.SealedBatch> sealedBatches = new ArrayList<>(4);
    CriticalPath criticalPath = CriticalPath.START;
    long bytes;

    private Sack(int node) {
      this.node = node;
    }
  }

  /**
   * @param isWide whether sorting saved enough frames to be worth the extra hop again
   */
  record Round(List<Sack> sacks, boolean isWide) {}

  /** For each report, even one without sealed batches. */
  void receive(
      int sender, List<Message.SealedBatch> reported, CriticalPath criticalPath, long now) {
    if (awaited.remove(sender) && awaited.size() == lastRoundNodes / 2) {
      givesUpAt = Math.min(givesUpAt, leftAt + 3 * (now - leftAt) + SLACK_MILLIS);
    }
    for (Message.SealedBatch sealedBatch : reported) {
      Sack sack = sacks.computeIfAbsent(sealedBatch.node(), Sack::new);
      sack.sealedBatches.add(
          new Message.SealedBatch(sender, sealedBatch.id(), sealedBatch.sealed()));
      sack.criticalPath = sack.criticalPath.longest(criticalPath);
      sealedBatches++;
      bytes += sealedBatch.memoryBytes();
      sack.bytes += sealedBatch.memoryBytes();
      if (sack.bytes > MOST_BYTES) {
        full.add(sacks.remove(sack.node));
      }
    }
  }

  /** When the next round should leave, or {@link Long#MAX_VALUE} if there is nothing to send. */
  long dueAt() {
    if (sealedBatches == 0) {
      return Long.MAX_VALUE;
    }
    boolean isReady = awaited.size() <= lastRoundNodes / STRAGGLERS || bytes > MOST_BYTES;
    return isReady ? Long.MIN_VALUE : givesUpAt;
  }

  long memoryBytes() {
    return bytes;
  }

  Round takeRound(long now) {
    List<Sack> leaving = new ArrayList<>(full);
    leaving.addAll(sacks.values());
    var round = new Round(leaving, 2 * sealedBatches >= 3 * leaving.size());
    awaited.clear();
    leaving.forEach(sack -> awaited.add(sack.node));
    lastRoundNodes = awaited.size();
    leftAt = now;
    givesUpAt = now + LONGEST_ROUND_MILLIS;
    full.clear();
    sacks.clear();
    sealedBatches = 0;
    bytes = 0;
    return round;
  }
}
