package org.peerlog.engine.path;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private static final int MOST_UPDATES = 32;

  final long mappedAt;
  final List<Caller> callers = new ArrayList<>(1);

  private final int few;
  private final Map<Call, Boolean> hasReplied = new HashMap<>(2);
  private Link link;
  private int height = 1;
  private int updates;
  private boolean hasNews = true;

  /** A subgoal on that node, which made a visit. */
  record Caller(int node, long id) {}

  /**
   * @param few a subgoal with fewer hops below it is no link. That leaves out the sub-assemblies
   *     that hang from a loop, which take no longer than a check and a start would.
   */
  Candidate(long id, Call subgoal, Set<Call> callees, int few, long now) {
    this.link = new Link(id, subgoal, Map.of(), Row.EMPTY).withPath(List.of());
    this.few = few;
    this.mappedAt = now;
    callees.forEach(callee -> hasReplied.put(callee, false));
  }

  void addCaller(Caller caller) {
    if (callers.size() < MOST_CALLERS && !callers.contains(caller)) {
      callers.add(caller);
    }
  }

  /**
   * @param reply from the primary of the peer that it is about
   * @return whether the callers should now be told
   */
  boolean take(WalkStep.Beyond reply) {
    if (hasReplied.replace(reply.call(), true) == null) {
      return false;
    }
    if (height < few && reply.height() >= height) {
      height = Math.min(few, reply.height() + 1);
      hasNews = true;
    }
    if (!reply.path().isEmpty()) {
      extend(reply.call(), reply.path());
    }
    boolean tells = hasNews && !hasReplied.containsValue(false) && updates++ < MOST_UPDATES;
    hasNews &= !tells;
    return tells;
  }

  boolean isLink() {
    return height >= few;
  }

  /** A short path would save no time, so the link is kept only for others' paths to go through. */
  Link link() {
    return path().size() > few ? link : link.withPath(Row.EMPTY);
  }

  WalkStep.Beyond replyTo(Caller caller) {
    return new WalkStep.Beyond(caller.id, link.subgoal(), height, isLink() ? path() : List.of());
  }

  private void extend(Call callee, List<SubgoalId> beyond) {
    Map<Call, Long> successors = new LinkedHashMap<>(link.successors());
    hasNews |= successors.put(callee, beyond.getFirst().id()) == null;
    var path = new LinkedHashSet<>(path());
    for (SubgoalId each : beyond) {
      hasNews |= path.size() < LONGEST_PATH && path.add(each);
    }
    path.removeFirst();
    link = new Link(link.id(), link.subgoal(), successors, Row.EMPTY).withPath(List.copyOf(path));
  }

  private List<SubgoalId> path() {
    return SubgoalId.readAll(link.path().reader());
  }
}
