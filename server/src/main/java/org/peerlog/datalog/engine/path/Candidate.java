package org.peerlog.datalog.engine.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.value.Row;

/**
 * A subgoal that a mapping has reached, and that calls another peer. It is to be a link if enough
 * such calls follow one another below it. It tells its callers what lies beyond it once all its
 * callees have told it, and again whenever that grows. On a loop the news therefore goes round
 * twice, backwards.
 *
 * <p>Invariant: it listens only to its own callees. Whoever is on a path hears of the queries that
 * reach it, so a member that those queries would not reach must have no say in it.
 */
final class Candidate {
  private static final int LONGEST_PATH = 256;
  private static final int MOST_CALLERS = 16;

  /** A query can afford to follow only a few paths in a dense graph. */
  private static final int DENSE_PATHS_ONE_IN = 16;

  long mappedAt;

  private final LinkKey key;
  private final int deep;
  private final Call subgoal;
  private final @Nullable Link before;
  private final List<Caller> callers = new ArrayList<>(1);
  private final Map<Call, Boolean> hasReplied = new HashMap<>(2);
  private final Map<Call, LinkKey> successors = new LinkedHashMap<>(2);

  /** The successors below which lies a long chain. */
  private final Set<Call> longBranches = new HashSet<>(0);

  // The path, which starts with this subgoal. Once it has been told, it only grows at its end.
  private final IntList peers = new IntArrayList(1);
  private final LongList ids = new LongArrayList(1);

  private boolean isOnLoop;
  private int backoff;
  private int height = 1;
  private int toldHeight;
  private int toldLinks;

  /** A subgoal on that node, which made a visit. */
  record Caller(int node, long id) {}

  /**
   * @param before what an earlier mapping left
   * @param deep see {@link PathSettings#deep}
   */
  Candidate(LinkKey key, Call subgoal, @Nullable Link before, int deep) {
    this.key = key;
    this.deep = deep;
    this.subgoal = subgoal;
    this.before = before;
    backoff = before == null || before.isWhole() ? 0 : before.backoff();
    peers.add(subgoal.peer());
    ids.add(key.id());
  }

  /** It keeps what it has heard, and waits for no callee that an earlier mapping waited for. */
  void map(Set<Call> callees, long now) {
    hasReplied.keySet().retainAll(callees);
    successors.keySet().retainAll(callees);
    longBranches.retainAll(callees);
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
  void take(MappingStep.Beyond reply) {
    if (hasReplied.replace(reply.call(), true) == null) {
      return;
    }
    height = Math.max(height, 1 + Math.min(reply.height(), deep - 1));
    if (!(reply.key() instanceof LinkKey itsKey)) {
      return;
    }
    successors.put(reply.call(), itsKey);
    if (reply.height() >= deep) {
      longBranches.add(reply.call());
    }
    List<SubgoalId> branch = new ArrayList<>(reply.path());
    branch.addFirst(new SubgoalId(reply.call().peer(), itsKey.id()));
    // The longest branch goes first, or large side branches would crowd the chain out of the path.
    int at = toldLinks == 0 && branch.size() >= ids.size() - 1 ? 1 : ids.size();
    for (SubgoalId link : branch) {
      isOnLoop |= link.id() == ids.getLong(0);
      if (at < LONGEST_PATH && !ids.contains(link.id())) {
        peers.add(at, link.peer());
        ids.add(at++, link.id());
      }
    }
    peers.size(Math.min(peers.size(), LONGEST_PATH));
    ids.size(peers.size());
  }

  /**
   * @param tell is given what is new for each caller, and that caller's node
   */
  void tellCallers(ObjIntConsumer<MappingStep.Beyond> tell) {
    int links = isLink() ? ids.size() : 0;
    if ((links > toldLinks || height > toldHeight) && !hasReplied.containsValue(false)) {
      callers.forEach(caller -> tell.accept(replyTo(caller, toldLinks), caller.node));
      toldLinks = links;
      toldHeight = height;
    }
  }

  boolean isWhole() {
    return isOnLoop || ids.size() == LONGEST_PATH;
  }

  /**
   * A loop that is found broken keeps its hints until the next mapping, since a write may mend it.
   * A short path would save no time, so such a link is kept only for others' paths to go through.
   *
   * @return null if the subgoal is to be no link
   */
  @Nullable Link link(int period) {
    if (!isWhole() && backoff == 1 && before != null) {
      return new Link(
          before.key(),
          subgoal,
          before.successors(),
          before.otherCalls(),
          before.path(),
          1,
          before.mappedIn());
    }
    if (!isLink()) {
      return null;
    }
    int otherCalls = hasReplied.size() - successors.size();
    var link =
        new Link(
            key,
            subgoal,
            new LinkedHashMap<>(successors),
            otherCalls,
            Row.EMPTY,
            isWhole() ? Link.WHOLE : backoff,
            period);
    return height == deep
            && ids.size() > Math.max(1, deep / 2)
            && (!isDense() || key.id() % DENSE_PATHS_ONE_IN == 0)
        ? link.withPath(pathFrom(1))
        : link;
  }

  /**
   * @param known how many links of the path the caller has been told
   */
  MappingStep.Beyond replyTo(Caller caller, int known) {
    return isLink()
        ? new MappingStep.Beyond(caller.id, subgoal, height, key, pathFrom(Math.max(1, known)))
        : new MappingStep.Beyond(caller.id, subgoal, height, null, List.of());
  }

  /** Long chains fork here, and too much lies below for a path to reach far along any. */
  private boolean isDense() {
    return longBranches.size() > 1 && ids.size() == LONGEST_PATH;
  }

  /** A check costs more than the few hops that it would save near the leaves. */
  private boolean isLink() {
    return height >= deep / 3 || before != null;
  }

  private List<SubgoalId> pathFrom(int first) {
    return IntStream.range(first, ids.size())
        .mapToObj(i -> new SubgoalId(peers.getInt(i), ids.getLong(i)))
        .toList();
  }
}
