package org.peerlog.datalog.engine.origin;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.path.WalkPaths;
import org.peerlog.datalog.engine.table.WalkStart;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Joins the parts of an {@link Attempt}'s walk: replies and reports go to the {@link PulledWalk}
 * and the {@link WalkPaths}, what those find due goes to the {@link VisitQueues}, and what leaves
 * them becomes frames.
 *
 * <p>Invariant: the walk is over when no visit is out, no call is due, and the ledger is settled. A
 * visit is outside the ledger, since its reply leaves nothing in its node's hands.
 */
final class AttemptWalk implements PulledWalk.Listener, VisitQueues.Sender, WalkPaths.Listener {
  final PulledWalk records;
  final VisitQueues visits;

  private final CoordinatorContext context;
  private final Attempt attempt;
  private final Attempt.Shared shared;
  private final Directory directory;
  private @Nullable WalkPaths paths;

  /** That of the reply or the report which is being taken. */
  private CriticalPath takenPath = CriticalPath.START;

  private long takenAt;
  private boolean hasOtherVersion;

  AttemptWalk(
      CoordinatorContext context,
      Attempt attempt,
      Attempt.Shared shared,
      Directory directory,
      WalkStart start,
      WalkSubgoals subgoals) {
    this.context = context;
    this.attempt = attempt;
    this.shared = shared;
    this.directory = directory;
    PullPolicy policy = context.pullPolicy();
    long narrowMillis =
        policy.narrowMillis(context.load(), directory.nodes().size(), attempt.millisLeft());
    visits =
        new VisitQueues(
            this,
            subgoals,
            new VisitQueues.Pace(
                context.node(),
                policy.isNetworkSlow(),
                attempt.startedAt + narrowMillis,
                shared.deadline(),
                context.limits()));
    records =
        new PulledWalk(
            start,
            subgoals,
            directory,
            attempt.route,
            shared.memory(),
            shared.results().rows(),
            this);
  }

  /** See {@link PulledWalk#visitUntaken}. */
  void visitUntaken() {
    takenAt = context.nowMillis();
    records.visitUntaken();
  }

  /**
   * @throws FaultException if it is garbled
   */
  void take(int sender, Message.Report report) {
    takenPath = report.criticalPath();
    takenAt = context.nowMillis();
    visits.heardFrom(sender, takenAt);
    try {
      report.visited().forEach(visited -> records.take(sender, visited));
    } catch (MalformedException _) {
      throw new FaultException(new FaultCause.LinkLost(sender));
    }
  }

  /**
   * Returns false if a path has led through a peer of which the query has another version.
   *
   * @param calls of the reply's visit; null if it had only checks
   * @param trustsChecks false if the sender may have answered them at too late a version
   * @throws FaultException if the reply is garbled
   */
  boolean take(int sender, @Nullable SentCalls calls, VisitReply reply, boolean trustsChecks) {
    takenPath = reply.criticalPath();
    takenAt = context.nowMillis();
    try {
      if (calls != null) {
        records.take(sender, calls, reply.records());
        if (!reply.paths().hints().isEmpty()) {
          paths().takeHints(reply.paths());
        }
        visits.replied(reply.visit(), reply.credit(), takenAt);
      }
    } catch (MalformedException _) {
      throw new FaultException(new FaultCause.LinkLost(sender));
    }
    visits.heardFrom(sender, takenAt);
    if (paths != null && !records.isAbandoned()) {
      if (trustsChecks) {
        paths.takeReplies(sender, reply.paths());
      }
      paths.follow();
    }
    return !hasOtherVersion;
  }

  private WalkPaths paths() {
    if (paths == null) {
      paths = new WalkPaths(context.hints(), link -> nodeOf(link.peer()), shared.memory(), this);
    }
    return paths;
  }

  private int nodeOf(int peer) {
    return directory.peer(peer) instanceof Peer known ? attempt.route.nodeOf(known) : Route.NOWHERE;
  }

  @Override
  public void check(Visit.Check check, int node) {
    visits.addCheck(node, check, takenPath, takenAt);
  }

  @Override
  public boolean reached(int peer, Row binding) {
    hasOtherVersion |= !attempt.adoptChecked(peer);
    return !hasOtherVersion && records.takeLink(peer, binding);
  }

  @Override
  public boolean takesVisits(int node) {
    return context.wireVersion(node) >= Visit.FIRST_WIRE_VERSION;
  }

  /** One frame at a time may always go, since others have then congested the link. */
  @Override
  public boolean isCongested(int node) {
    return context.links().isCongested(node) && attempt.hasOutstanding(context.node(), node);
  }

  @Override
  public void visit(
      int node,
      int id,
      SentCalls calls,
      List<Visit.Check> checks,
      CriticalPath path,
      boolean isLong) {
    attempt.nodes.sentVisit(node, !calls.isEmpty(), !checks.isEmpty(), context.nowMillis());
    attempt.send(
        node,
        new Visit(
            shared.query(),
            attempt.id,
            id,
            attempt.terms,
            path,
            attempt.millisLeft(),
            isLong,
            records.shape,
            attempt.pinsAt(node),
            calls.takeEntries(),
            checks,
            context.takeEndedQueries(node)));
  }

  @Override
  public void callTables(int node, SentCalls calls, CriticalPath path) {
    attempt.send(
        node,
        new Message.TableCalls(
            shared.query(),
            attempt.id,
            attempt.produce(node, calls.peers()),
            attempt.termsFor(node),
            path,
            attempt.millisLeft(),
            /* isWide= */ false,
            records.shape,
            records.start.address().inbox(),
            records.start.tag(),
            calls.takeEntries()));
  }

  @Override
  public void batchForTables(byte[] batch) {
    long message = attempt.produce(context.node(), List.of(AwaitedPeers.ANY_PEER));
    context.deliver(
        context.node(),
        new Message.Work(shared.query(), attempt.id, message, attempt.terms, takenPath, 0, batch));
  }

  @Override
  public void due(int node, int number) {
    visits.add(node, number, takenPath, takenAt);
  }

  @Override
  public void dueForTables(int node, int number, int parts) {
    visits.addForTables(node, number, parts, takenPath, takenAt);
  }

  @Override
  public void refused(Peer peer) {
    context.pullPolicy().refusedOpenCall(peer.id(), context.nowMillis());
  }

  @Override
  public void unreachable(int caller, Peer peer) {
    if (!attempt.isAbsent(peer)) {
      attempt.fail(caller, Missing.unreachable(peer));
    }
  }
}
