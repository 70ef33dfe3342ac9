package org.peerlog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.peerlog.directory.Peer;
import org.peerlog.engine.wire.LoadNote;
import org.peerlog.engine.wire.Message;

/**
 * Moves queries from a busy node to its <i>partners</i>, which hold its peers' other copies. Every
 * frame says how busy its sender is, and what share of new queries it asks to be spared. A busy
 * worker polls its partners, and raises that share for as long as it is markedly busier than they
 * are. Each origin draws by the shares that it has heard. See journal/balancing-copies.md.
 */
public final class Balancer {
  /** Below this load a queue is short, and avoiding the node would only cost frames. */
  private static final int BUSY_PERCENT = 50;

  private static final int MARGIN_PERCENT = 8;

  /** The share's change in a second, for each point by which the load is too high or too low. */
  private static final double GAIN = 1;

  /** The rest still come, so that origins hear when the node has recovered. */
  private static final int MOST_SPARED_PERCENT = 90;

  private static final long REVIEW_MILLIS = 200;

  /** A load is believed for this long. */
  private static final long LOAD_LAPSE_MILLIS = 400;

  private static final long LAPSE_MILLIS = 3000;

  private record Heard(int loadPercent, int sparedPercent, long at) {}

  private final CoordinatorContext context;
  private final Int2ObjectMap<Heard> heardByNode = new Int2ObjectLinkedOpenHashMap<>();
  private double sparedPercent;
  private long reviewedAt;

  public Balancer(CoordinatorContext context) {
    this.context = context;
    reviewedAt = context.nowMillis();
  }

  /**
   * Reviews the share if that is due. Only frames drive this, so a node at rest sends no polls.
   *
   * @param query of the frame. The polls bear it, so that their replies reach this worker.
   */
  public void hear(int sender, long query, byte[] frame) {
    long now = context.nowMillis();
    heardByNode.put(
        sender, new Heard(LoadNote.loadPercentOf(frame), LoadNote.sparedPercentOf(frame), now));
    if (now - reviewedAt >= REVIEW_MILLIS) {
      review(query, now);
    }
  }

  public void sending(byte[] frame) {
    LoadNote.writeBalance(frame, context.load(), (int) sparedPercent);
  }

  public int loadOf(int node, int ifUnknown) {
    return heardByNode.get(node) instanceof Heard heard
            && context.nowMillis() - heard.at < LOAD_LAPSE_MILLIS
        ? heard.loadPercent
        : ifUnknown;
  }

  /**
   * The nodes that a new attempt should avoid where it has a choice. Two partners then stand in for
   * one node, which costs the origin more frames, so it does that only for nodes busier than
   * itself.
   */
  IntSet drawBusyNodes() {
    long now = context.nowMillis();
    int ownLoad = context.load();
    IntSet busy = new IntOpenHashSet();
    heardByNode.forEach(
        (node, heard) -> {
          // A node of the other parity is used only in place of one that is avoided.
          if (heard.sparedPercent > 0
              && heard.loadPercent > ownLoad
              && now - heard.at < LAPSE_MILLIS
              && ((node ^ context.node()) & 1) == 0
              && Math.floorMod(context.freshId(), 100)
                  < Math.min(heard.sparedPercent, MOST_SPARED_PERCENT)) {
            busy.add(node);
          }
        });
    return busy;
  }

  private void review(long query, long now) {
    long millis = now - reviewedAt;
    reviewedAt = now;
    int loadPercent = context.load();
    double excess = loadPercent - BUSY_PERCENT;
    if (excess > 0 || sparedPercent > 0) {
      excess = Math.min(excess, loadPercent - pollPartners(query) - MARGIN_PERCENT);
    }
    sparedPercent =
        Math.clamp(sparedPercent + GAIN * excess * millis / 1000, 0, MOST_SPARED_PERCENT);
  }

  /** Returns their load as last heard. One that has not answered of late counts as full. */
  private double pollPartners(long query) {
    int here = context.node();
    List<Peer> peers = context.directory().peers().stream().filter(p -> p.livesOn(here)).toList();
    IntSet polled = IntOpenHashSet.of(here);
    double sum = 0;
    for (Peer peer : peers) {
      int partner = peer.partnerOf(here);
      if (polled.add(partner) && !context.health().isSilent(partner)) {
        context.send(partner, new Message.Poll(query, 0, peer.id()));
      }
      sum += loadOf(partner, 100);
    }
    return peers.isEmpty() ? 100 : sum / peers.size();
  }
}
