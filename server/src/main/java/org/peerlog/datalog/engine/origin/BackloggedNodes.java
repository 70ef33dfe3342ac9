package org.peerlog.datalog.engine.origin;

import static org.peerlog.datalog.engine.wire.Pulling.FEW_NODES;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;

/**
 * Sends new attempts to the other copies of a node that has said that it has a backlog. Each origin
 * stays away for a random while, and twice as long if it then finds the backlog again. So the share
 * of origins that use a slow node settles at what it can serve. See
 * journal/visits-at-the-origin.md.
 *
 * <p>Invariant: a node is avoided only while its partners have not lately been nearly as far
 * behind. Two partners stand in for one node, so among full nodes it would only add frames.
 */
final class BackloggedNodes {
  private static final int LEAST_BACKLOG_MILLIS = 48;
  private static final long FIRST_ABSENCE_MILLIS = 2000;
  private static final long LONGEST_ABSENCE_MILLIS = 32_000;

  /** For so long after an absence, a backlog counts as the same one. */
  private static final long MEMORY_MILLIS = 30_000;

  /** A backlog swings widely, so a partner is a relief only if its longest was so much shorter. */
  private static final int RELIEF_RATIO = 8;

  /** No more than one node in so many is avoided. */
  private static final int SHARE_OF_NODES = 16;

  private final Int2ObjectMap<Backlog> backlogs = new Int2ObjectLinkedOpenHashMap<>(0);

  private static final class Backlog {
    final int node;
    final IntSet partners = new IntOpenHashSet(2);
    int millis;
    int longestMillis;
    long absenceMillis = FIRST_ABSENCE_MILLIS / 2;
    long avoidedUntil;

    Backlog(int node, long now) {
      this.node = node;
      avoidedUntil = now;
    }
  }

  /** For each frame. A node that lies can only send its own peers' reads to their other copies. */
  void heard(int node, int backlogMillis, Directory directory, long now) {
    if (backlogMillis < LEAST_BACKLOG_MILLIS || directory.nodes().size() <= FEW_NODES) {
      return;
    }
    Backlog backlog = backlogs.get(node);
    if (backlog == null || now > backlog.avoidedUntil + MEMORY_MILLIS) {
      backlog = new Backlog(node, now);
      for (Peer peer : directory.peers()) {
        if (peer.livesOn(node)) {
          backlog.partners.addAll(peer.othersThan(node));
        }
      }
      backlogs.put(node, backlog);
    }
    backlog.millis = backlogMillis;
    backlog.longestMillis = Math.max(backlog.longestMillis, backlogMillis);
    if (now >= backlog.avoidedUntil) {
      long absence = Math.min(2 * backlog.absenceMillis, LONGEST_ABSENCE_MILLIS);
      backlog.absenceMillis = absence;
      backlog.avoidedUntil = now + absence / 2 + Math.floorMod(HashCommon.mix(now + node), absence);
    }
  }

  /** Adds those that an attempt which begins now should avoid, the furthest behind first. */
  void addAvoided(IntSet shunned, int nodes, long now) {
    if (backlogs.isEmpty()) {
      return;
    }
    backlogs.values().removeIf(each -> now > each.avoidedUntil + MEMORY_MILLIS);
    backlogs.values().stream()
        .filter(each -> now < each.avoidedUntil && hasRelief(each, shunned))
        .sorted(Comparator.comparingInt(each -> -each.millis))
        .limit(nodes / SHARE_OF_NODES)
        .toList()
        .forEach(each -> shunned.add(each.node));
  }

  private boolean hasRelief(Backlog backlog, IntSet shunned) {
    return backlog
        .partners
        .intStream()
        .noneMatch(
            partner ->
                shunned.contains(partner)
                    || (backlogs.get(partner) instanceof Backlog other
                        && RELIEF_RATIO * other.longestMillis >= backlog.millis));
  }
}
