package org.peerlog.engine.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.value.Row;

/**
 * A subgoal that a mapping has reached, and that may turn out to be a link. It tells its callers
 * what lies beyond it once all its callees have told it, and again whenever that grows. On a loop
 * the news therefore goes round twice, backwards.
 *
 * <p>Invariant: it listens only to its own callees. Whoever is on a path hears of the queries that
 * reach it, so a member that those queries would not reach must have no say in it.
 */
final class Candidate {
  private static final int LONGEST_PATH = 256;
  private static final int MOST_CALLERS = 16;

  long mappedAt;

  private final Call subgoal;
  private final int few;
  private final @Nullable Link before;
  private final List<Caller> callers = new ArrayList<>(1);
  private final Map<Call, Boolean> hasReplied = new HashMap<>(2);
  private final Map<Call, Long> successors = new LinkedHashMap<>(2);

  // The path, which starts with this subgoal and only ever grows.
  private final IntList peers = new IntArrayList(1);
  private final LongList ids = new LongArrayList(1);

  private boolean isOnLoop;
  private int backoff;
  private int height = 1;
  private int toldHeight;
  private int toldLinks = 1;

  /** A subgoal on that node, which made a visit. */
  record Caller(int node, long id) {}

  /**
   * @param few a subgoal with fewer hops below it is no link. That leaves out the sub-assemblies
   *     that hang from a loop, which take no longer than a check and a start would.
   * @param before what an earlier mapping left
   */
  Candidate(long id, Call subgoal, int few, @Nullable Link before) {
    this.subgoal = subgoal;
    this.few = few;
    this.before = before;
    backoff = before == null || before.backoff() == Link.WHOLE ? 0 : before.backoff();
    peers.add(subgoal.peer());
    ids.add(id);
  }

  /** It keeps what it has heard, and waits for no callee that an earlier mapping waited for. */
  void map(Set<Call> callees, long now) {
    hasReplied.keySet().retainAll(callees);
    successors.keySet().retainAll(callees);
    callees.forEach(callee -> hasReplied.put(callee, hasReplied.containsKey(callee)));
    backoff = Math.min(backoff + 1, Link.WHOLE - 1);
    mappedAt = now;
  }

  void addCaller(Caller caller) {
    if (callers.size() < MOST_CALLERS && !callers.contains(caller)) {
      callers.add(caller);
    }
  }

  /**
   * @param reply from the primary of the peer that it is about
   */
  void take(WalkStep.Beyond reply) {
    if (hasReplied.replace(reply.call(), true) == null) {
      return;
    }
    height = Math.clamp(reply.height() + 1L, height, few);
    if (!reply.path().isEmpty()) {
      successors.put(reply.call(), reply.path().getFirst().id());
    }
    for (SubgoalId link : reply.path()) {
      isOnLoop |= link.id() == ids.getLong(0);
      if (ids.size() < LONGEST_PATH && !ids.contains(link.id())) {
        peers.add(link.peer());
        ids.add(link.id());
      }
    }
  }

  /**
   * @param tell is given what is new for each caller, and that caller's node
   * @return whether all its callees have replied
   */
  boolean tellCallers(ObjIntConsumer<WalkStep.Beyond> tell) {
    boolean haveAllReplied = !hasReplied.containsValue(false);
    if ((height > toldHeight || ids.size() > toldLinks) && haveAllReplied) {
      callers.forEach(caller -> tell.accept(replyTo(caller, toldLinks), caller.node));
      toldHeight = height;
      toldLinks = ids.size();
    }
    return haveAllReplied;
  }

  long id() {
    return ids.getLong(0);
  }

  boolean isLink() {
    return height >= few;
  }

  /**
   * A loop that is found broken keeps its hints until the next mapping, since a write may mend it.
   * A short path would save no time, so such a link is kept only for others' paths to go through.
   */
  Link link() {
    boolean isWhole = isOnLoop || ids.size() == LONGEST_PATH;
    if (!isWhole && backoff == 1 && before != null) {
      return new Link(before.id(), subgoal, before.successors(), before.path(), Link.CHANGED);
    }
    Map<Call, Long> calls = new LinkedHashMap<>(successors);
    var link = new Link(ids.getLong(0), subgoal, calls, Row.EMPTY, isWhole ? Link.WHOLE : backoff);
    return ids.size() > few ? link.withPath(pathFrom(1)) : link;
  }

  /** All that is known so far. */
  WalkStep.Beyond replyTo(Caller caller) {
    return replyTo(caller, 1);
  }

  private WalkStep.Beyond replyTo(Caller caller, int firstNew) {
    List<SubgoalId> path = new ArrayList<>();
    if (isLink()) {
      path.add(new SubgoalId(subgoal.peer(), ids.getLong(0)));
      path.addAll(pathFrom(firstNew));
    }
    return new WalkStep.Beyond(caller.id, subgoal, height, path);
  }

  private List<SubgoalId> pathFrom(int first) {
    return IntStream.range(first, ids.size())
        .mapToObj(i -> new SubgoalId(peers.getInt(i), ids.getLong(i)))
        .toList();
  }
}
