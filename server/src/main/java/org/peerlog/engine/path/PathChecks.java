package org.peerlog.engine.path;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.SubgoalId;

/**
 * The origin's part in one attempt's paths: which links to check, and which of them to start.
 *
 * <p>Invariant: a link is started only if a chain of replies leads to it from the link that a real
 * call reached, and the version of every reply on that chain has become one of the query's.
 */
public final class PathChecks {
  /** Beyond so many checks, or so many links reached, the attempt goes on hop by hop. */
  private static final int MOST = 1 << 16;

  private final Set<SubgoalId> asked = new HashSet<>(0);
  private final Map<SubgoalId, Message.Checked> replies = new HashMap<>(0);
  private final Set<Reached> reached = new HashSet<>(0);

  /** Links that have been reached, and whose replies have not been followed yet. */
  private List<Step> frontier = new ArrayList<>(0);

  private long repliedCalls;
  private boolean hasNews;

  /** The site of a return address, and what it said of one call that has met a link. */
  public record Caller(int node, int number, int search, int level) {}

  private record Reached(int node, int search, SubgoalId link) {}

  /**
   * @param isCalled whether the real call has reached it, so that it needs no start
   */
  private record Step(Caller caller, SubgoalId link, boolean isCalled) {}

  /**
   * @param check is given each link that has yet to be asked
   */
  public void hinted(int node, Message.Hint hint, Consumer<SubgoalId> check) {
    for (SubgoalId link : hint.path()) {
      if (asked.size() < MOST && asked.add(link)) {
        check.accept(link);
      }
    }
    if (!hint.path().isEmpty()) {
      var caller = new Caller(node, hint.caller(), hint.search(), hint.level());
      var first = new Step(caller, hint.path().getFirst(), true);
      if (reaches(first)) {
        frontier.add(first);
        hasNews |= replies.containsKey(first.link);
      }
    }
  }

  /**
   * @param reply from the node that this attempt uses for the link's peer
   */
  public void replied(Message.Checked reply) {
    if (asked.contains(reply.link()) && replies.putIfAbsent(reply.link(), reply) == null) {
      repliedCalls += reply.calls().size();
      hasNews = true;
    }
  }

  /** Whether {@link #takeStarts} may have any. */
  public boolean hasNews() {
    return hasNews;
  }

  /**
   * @param adopt makes a reply's version one of the query's, or says that the query has another
   */
  public Map<Caller, List<SubgoalId>> takeStarts(Predicate<Message.Checked> adopt) {
    Map<Caller, List<SubgoalId>> starts = new LinkedHashMap<>();
    var steps = new ArrayDeque<>(frontier);
    frontier = new ArrayList<>();
    hasNews = false;
    while (steps.poll() instanceof Step step) {
      Message.Checked reply = replies.get(step.link);
      if (reply == null) {
        frontier.add(step);
      } else if (adopt.test(reply)) {
        if (!step.isCalled) {
          starts.computeIfAbsent(step.caller, _ -> new ArrayList<>()).add(step.link);
        }
        for (SubgoalId callee : reply.calls()) {
          var next = new Step(step.caller, callee, false);
          if (reaches(next)) {
            steps.add(next);
          }
        }
      }
    }
    return starts;
  }

  public long memoryBytes() {
    long entries = asked.size() + 2L * replies.size() + 2L * reached.size() + repliedCalls;
    return Message.ENTRY_BYTES * entries;
  }

  private boolean reaches(Step step) {
    return asked.contains(step.link)
        && reached.size() < MOST
        && reached.add(new Reached(step.caller.node, step.caller.search, step.link));
  }
}
