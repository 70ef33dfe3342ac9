package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.LoadListener;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;

/** What one query's attempts have run into, and so which copies its next attempt should use. */
final class RoutePlanner {
  private static final int FAILURES_TO_GIVE_UP = 4;

  /** In place of a time, for a link that works but whose other end has refused the query. */
  private static final long REFUSED = Long.MIN_VALUE;

  private final CoordinatorContext context;
  private final long query;
  private final LoadListener load;
  private final int originNode;
  private final int originPeer;

  /**
   * Then it begins at the copies that its asker last used, however busy. They have the tokens of
   * what it has kept, and the others would have to work every record out. See
   * journal/later-nights.md.
   */
  final boolean hasMinutes;

  /** Null unless it has minutes; see {@link TwinWatch}. */
  private final @Nullable LeftTwins left;

  /** The twins that this query has moved between. */
  private final IntSet moved = new IntOpenHashSet(0);

  private final NodeHealth health;
  private final LongSet unavailable = new LongOpenHashSet(0);

  /** Copies that their nodes have listed as not serving, whether or not the query needs them. */
  private final LongSet listed = new LongOpenHashSet(0);

  /** The nodes whose directory does not list the origin, each with the node that said so. */
  private final Int2IntMap lackOrigin = new Int2IntOpenHashMap(0);

  /** How often each link between two other nodes has failed. */
  private final Map<Cut, Integer> cuts = new LinkedHashMap<>();

  /**
   * The links that have failed or refused the query, and are not known to work again. Each has the
   * time from which it counts as cut, since a short silence may be a false alarm.
   */
  private final Map<Cut, Long> unhealed = new LinkedHashMap<>(0);

  private record Cut(int reporter, int silent) {}

  RoutePlanner(CoordinatorContext context, long query, Question question, LoadListener load) {
    this.load = load;
    this.context = context;
    this.query = query;
    originPeer = question.origin().id();
    hasMinutes = question.timeLeft().toMillis() > context.limits().longWalkMillis();
    left = hasMinutes ? new LeftTwins(context.keptStore(), originPeer) : null;
    originNode = context.node();
    health = context.health();
  }

  /** Returns whether that is news. */
  boolean copyUnavailable(int peer, int node, long now) {
    // The node has probably just started, and its other copies are no further along.
    health.shun(node, now);
    return unavailable.add(Route.copy(peer, node));
  }

  /** Its node is shunned already, so it matters only if the peer has no other copy left. */
  void notServing(Peer peer, int node, long now) {
    listed.add(Route.copy(peer.id(), node));
    List<Long> others =
        peer.nodes().stream()
            .filter(each -> !health.isDown(each, now) && !isUnavailable(peer.id(), each))
            .map(each -> Route.copy(peer.id(), each))
            .toList();
    if (peer.id() != originPeer && listed.containsAll(others)) {
      unavailable.addAll(others);
    }
  }

  /** Returns whether that is news. */
  boolean lacksOrigin(int node, int reporter) {
    boolean isNews = !lacksOriginAt(node);
    lackOrigin.put(node, reporter);
    cutOff(reporter, node, REFUSED);
    return isNews;
  }

  boolean lacksOriginAt(int node) {
    return lackOrigin.containsKey(node);
  }

  /** The nodes on whose word this one is not used, if the origin has not seen that for itself. */
  IntStream witnessesAgainst(int node) {
    IntStream ofCuts =
        cuts.entrySet().stream()
            .filter(cut -> cut.getKey().silent == node && cut.getValue() >= FAILURES_TO_GIVE_UP)
            .mapToInt(cut -> cut.getKey().reporter);
    IntStream ofLosses =
        unhealed.keySet().stream().filter(cut -> cut.silent == node).mapToInt(Cut::reporter);
    return lacksOriginAt(node)
        ? IntStream.of(lackOrigin.get(node))
        : IntStream.concat(ofCuts, ofLosses);
  }

  boolean isUnavailable(int peer, int node) {
    return unavailable.contains(Route.copy(peer, node));
  }

  IntStream peersWithUnavailableCopies() {
    return unavailable.longStream().mapToInt(copy -> (int) (copy >> Integer.SIZE));
  }

  void copyServes(int peer, int node) {
    unavailable.remove(Route.copy(peer, node));
    listed.remove(Route.copy(peer, node));
  }

  /** That the node answers the origin does not undo this, and nor does {@link #forgetFaults}. */
  void cutOff(int reporter, int silent, long from) {
    if (silent != originNode) {
      unhealed.merge(new Cut(reporter, silent), from, Math::min);
    }
  }

  /** A node that is down calls nobody, and can't say that its link has healed. */
  boolean isCutOff(int node, long now) {
    return unhealed.entrySet().stream()
        .filter(cut -> cut.getKey().silent == node && cut.getValue() <= now)
        .anyMatch(cut -> !health.isDown(cut.getKey().reporter, now));
  }

  /** Gives the two ends of each failed link whose reporter can be asked about it. */
  void forEachReportedCut(long now, BiConsumer<Integer, Integer> action) {
    unhealed.forEach(
        (cut, from) -> {
          if (from != REFUSED && cut.reporter != originNode && !health.isDown(cut.reporter, now)) {
            action.accept(cut.reporter, cut.silent);
          }
        });
  }

  void linkWorks(int reporter, int other) {
    unhealed.computeIfPresent(new Cut(reporter, other), (_, from) -> from == REFUSED ? from : null);
  }

  /** The node has taken these messages, so the links that they came by work. */
  void delivered(int node, long[] names) {
    for (int i = 0; i < names.length && !unhealed.isEmpty(); i++) {
      unhealed.remove(new Cut(Message.senderOf(names[i]), node));
    }
  }

  void linkLost(int reporter, int silent, long now) {
    Cut cut = cutBetween(reporter, silent);
    cuts.merge(cut, 1, Integer::sum);
    health.shun(cut.silent, now);
  }

  /** Whether that link can be avoided without giving up an end, which suspicion may not do. */
  boolean hasWayAround(int reporter, int silent) {
    return cuts.getOrDefault(cutBetween(reporter, silent), 0) + 1 < FAILURES_TO_GIVE_UP;
  }

  /** Gives another chance to all that is not known to be down. */
  void forgetFaults() {
    unavailable.clear();
    listed.clear();
    lackOrigin.clear();
    cuts.clear();
  }

  /**
   * Avoids a failed link by using the other copies of one end's peers, then of the other end's,
   * then of both. If it is met even so, one end is given up. Where several links have failed, the
   * ends are chosen together, so that each peer keeps a copy.
   *
   * @param called the peers that the query is known to need
   */
  Route route(long now, Supplier<List<Peer>> called) {
    IntSet down = health.down(now);
    down.addAll(lackOrigin.keySet());
    IntSet shunned = cuts.isEmpty() ? shunned(now) : new IntOpenHashSet();
    cuts.forEach(
        (cut, failures) -> {
          if (failures != 2) {
            (failures >= FAILURES_TO_GIVE_UP ? down : shunned).add(cut.silent);
          }
          if (failures == 2 || failures == 3) {
            shunned.add(cut.reporter);
          }
        });
    down.remove(originNode);
    if (cuts.size() > 1 && cover(down, called.get()) instanceof IntSet cover) {
      shunned.clear();
      shunned.addAll(cover);
      shunned.removeAll(down);
    }
    shunned.remove(originNode);
    return new Route(
        originNode, originPeer, down, health.suspects(), shunned, new LongOpenHashSet(unavailable));
  }

  /** After a failed link, routes no longer go by load. */
  boolean mayMoveTo(int twin) {
    return cuts.isEmpty() && !moved.contains(twin) && !lacksOriginAt(twin);
  }

  /** Returns false, and changes nothing, if it may not. */
  boolean move(int from, int twin) {
    if (left == null || from == originNode || !mayMoveTo(twin)) {
      return false;
    }
    moved.add(from);
    moved.add(twin);
    left.move(from, twin);
    return true;
  }

  private IntSet shunned(long now) {
    return left == null
        ? health.shunned(query, load.expectsLoad(), context.directory(), now)
        : health.shunned(left.nodes, context.directory(), now);
  }

  private @Nullable IntSet cover(IntSet down, List<Peer> called) {
    IntSet avoided = new IntOpenHashSet(down);
    List<CutCover.Link> links = new ArrayList<>();
    cuts.forEach(
        (cut, failures) -> {
          if (failures == 1) {
            links.add(new CutCover.Link(cut.silent, cut.reporter));
          } else if (failures == 2) {
            links.add(new CutCover.Link(cut.reporter, cut.silent));
          } else if (failures == 3) {
            avoided.add(cut.silent);
            avoided.add(cut.reporter);
          }
        });
    avoided.remove(originNode);
    return CutCover.find(
        links,
        avoided,
        (node, others) ->
            node != originNode && called.stream().noneMatch(peer -> needs(peer, node, others)));
  }

  /** Whether that node has the only copy of the peer that is left. */
  private boolean needs(Peer peer, int node, IntSet avoided) {
    return peer.id() != originPeer
        && peer.livesOn(node)
        && peer.othersThan(node).stream()
            .mapToInt(other -> other)
            .allMatch(other -> avoided.contains(other) || isUnavailable(peer.id(), other));
  }

  private Cut cutBetween(int reporter, int silent) {
    var reversed = new Cut(silent, reporter);
    return cuts.containsKey(reversed) || silent == originNode
        ? reversed
        : new Cut(reporter, silent);
  }
}
