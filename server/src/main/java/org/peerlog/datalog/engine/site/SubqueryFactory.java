package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongList;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.table.ContinuedSubquery;
import org.peerlog.datalog.engine.table.DirectSubquery;
import org.peerlog.datalog.engine.table.ForwardedSubquery;
import org.peerlog.datalog.engine.table.FusedSubquery;
import org.peerlog.datalog.engine.table.GoalTable;
import org.peerlog.datalog.engine.table.QueuedSubquery;
import org.peerlog.datalog.engine.table.Subquery;
import org.peerlog.datalog.engine.table.TableContext;
import org.peerlog.datalog.engine.table.TracedSubquery;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.plan.Plan;

/**
 * Chooses the way in which an allowed call is answered.
 *
 * <pre>
 * header             when                             subquery
 * CALL               the goal makes no tail calls     Direct
 * CALL or FORWARD    the first caller has many seeds  Traced
 * CALL or FORWARD    otherwise                        Forwarded
 * OFFER              the continuation can run here    Continued
 * OFFER              otherwise                        passes the answer on
 * OFFER_AND_FORWARD  always                           Fused, of an OFFER's and a FORWARD's
 * </pre>
 */
record SubqueryFactory(TableContext tables, AnswerPrivacy privacy) {
  /**
   * @param isEntry false for a tail call inside one peer
   */
  Subquery create(PeerTables at, Plan plan, CallHeader call, boolean isEntry) {
    return switch (call.kind()) {
      case CALL, FORWARD -> ofBindings(at, plan, call, isEntry);
      case OFFER_AND_FORWARD ->
          new FusedSubquery(
              ofOffers(at, call),
              ofBindings(at, plan, tables.headers().forward(call, call.goal()), isEntry));
      case OFFER -> throw new IllegalArgumentException("an offer has no plan of its own");
    };
  }

  /**
   * For the offers that go with a header. An offer that is declined is no failure. It goes on as
   * the plain answer that it was, and the origin then makes the call and meets any refusal.
   */
  Subquery ofOffers(PeerTables at, CallHeader header) {
    CallHeader offer = tables.headers().offer(header);
    ReturnAddress address = offer.address();
    privacy.checkContinuation(address);
    if (Exports.planIfPublic(at.peer(), offer.goal()) instanceof Plan plan
        && ContinuedSubquery.canRun(requireNonNull(address.continuation()), plan)) {
      GoalTable table = at.table(tables, plan, LongList.of());
      return new ContinuedSubquery(table, offer, privacy.discloses(at.peer(), plan, address));
    }
    return (tag, answer) -> tables.router().deliver(at.peer(), address, tag, answer);
  }

  private QueuedSubquery ofBindings(PeerTables at, Plan plan, CallHeader call, boolean isEntry) {
    CallHeader header =
        privacy.mayKeepContinuation(at.peer(), plan, isEntry)
                || AnswerPrivacy.keepsOwnAnswers(plan, call.address())
            ? call
            : tables.headers().withoutContinuation(call);
    ReturnAddress address = header.address();
    GoalTable table = at.table(tables, plan, address.negated());
    boolean discloses = privacy.discloses(at.peer(), plan, address);
    if (header.kind() == CallHeader.Kind.CALL && !plan.forwards()) {
      return new DirectSubquery(table, header, discloses);
    }
    return address.traced()
        ? new TracedSubquery(table, header, discloses)
        : new ForwardedSubquery(table, header, discloses);
  }
}
