package org.peerlog.datalog.engine.site;

import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.OwnReads;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.value.MalformedException;

/**
 * Who may see the answers of a call that {@link Exports} has allowed, and whether they are logged.
 *
 * @param node this one
 */
record AnswerPrivacy(QueryContext query, int node, int originNode) {
  /**
   * A continuation shows answers to third peers. So it goes no further than a relation that not all
   * may read, nor than one that may be a go-between for such a relation.
   *
   * @param isEntry false for a tail call inside one peer, whose answers are its caller's
   */
  boolean mayKeepContinuation(PeerContext peer, Plan plan, boolean isEntry) {
    return !plan.joinsCalls() && (!isEntry || Exports.isPublic(peer, plan));
  }

  /**
   * Under an optional continuation the origin's own answers stay at the origin, whatever made them.
   */
  static boolean keepsOwnAnswers(Plan plan, ReturnAddress address) {
    return plan.source().isQueryText()
        && address.continuation() instanceof Continuation continuation
        && continuation.optional();
  }

  /** A continuation is run in the origin's name, so its answers may go nowhere else. */
  void checkContinuation(ReturnAddress address) {
    if (address.node() != originNode
        || address.peer() != query.origin().id()
        || address.level() != 0) {
      throw new MalformedException("only the origin's own query has a continuation");
    }
  }

  /** Whether what goes to that address is for another peer, or for an auditor. */
  boolean discloses(PeerContext peer, Plan plan, ReturnAddress address) {
    return address.peer() != peer.id()
        || address.node() != node
        || (query.ownReads() instanceof OwnReads own && own.covers(plan, address.inbox()));
  }
}
