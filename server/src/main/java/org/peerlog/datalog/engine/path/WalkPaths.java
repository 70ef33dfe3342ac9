package org.peerlog.datalog.engine.path;

import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.LinkRecords;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Follows paths for a walk, at its origin. Hints and {@link LinkChecks} ride in visits and their
 * replies. A reply that opens shows its link's subgoal, and its record if that is small.
 */
public final class WalkPaths {
  private static final Search THE_WALK = new Search(0, 0);

  private final Hints hints;
  private final LinkChecks<Search> checks;
  private final Listener listener;

  public interface Listener {
    /** That check is to go with the next visit to that node. */
    void check(Visit.Check check, int node);

    /**
     * The walk leads to this subgoal, by the replies of its own peer and of those before it.
     * Returns false if the chain is not to be followed beyond it.
     *
     * @param binding whose width has not been checked
     */
    boolean reached(int peer, Row binding, @Nullable LinkRecords records);
  }

  public WalkPaths(
      Hints hints, ToIntFunction<SubgoalId> nodeOf, MemoryAccount memory, Listener listener) {
    this.hints = hints;
    this.listener = listener;
    checks = new LinkChecks<>(nodeOf, search -> search, memory);
  }

  /**
   * Only for the reply to a visit with calls.
   *
   * @throws MalformedException if a hint is
   */
  public void takeHints(VisitReply.Paths paths) {
    for (byte[] hint : paths.hints()) {
      checks.hinted(THE_WALK, new Row(hint, 0, hint.length), listener::check);
    }
  }

  public void takeReplies(int sender, VisitReply.Paths paths) {
    for (VisitReply.Checked each : paths.replies()) {
      checks.replied(sender, each.check(), paths.nonce(), each.locked());
    }
  }

  /** Opens every reply that the tickets so far lead to. */
  public void follow() {
    while (checks.hasWork()) {
      checks.followNext(this::open);
    }
  }

  private @Nullable List<Tickets.Successor> open(
      LinkChecks.Step<Search> step, long nonce, byte[] reply) {
    if (!(hints.tickets().unlockOpenLink(step.ticket(), nonce, reply)
            instanceof Tickets.OpenLink link
        && listener.reached(step.check().link().peer(), link.binding(), link.records()))) {
      return null;
    }
    if (!step.isCalled()) {
      hints.counter(Hints.Event.STARTS).increment();
    }
    return link.called();
  }
}
