package org.peerlog.datalog.engine.table;

import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.evaluation.Arguments;
import org.peerlog.datalog.engine.evaluation.Evaluator;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.value.Row;

/** Carries all that leaves a table, whether to another table on this node or to another node. */
public interface Router {
  /** Returns the inbox's number, for a {@link ReturnAddress}. Numbers are consecutive. */
  long register(Plan caller, Inbox inbox);

  void call(Evaluator caller, Callee callee, CallHeader header, long tag, Arguments arguments);

  /**
   * Makes a tail call whose arguments are also an answer, as one tuple. Returns false, having done
   * nothing, if that answer is not to be offered to the same peer.
   */
  boolean offerAndCall(
      Evaluator caller, Callee callee, CallHeader header, long tag, Arguments arguments);

  /** Sends an answer of that call on its way, by the peer that its continuation names if any. */
  void answer(PeerContext from, CallHeader call, long tag, Row answer);

  /** Sends an answer straight to its return address. */
  void deliver(PeerContext from, ReturnAddress address, long tag, Row answer);

  /** Sends the origin an answer that this peer has made by running that call's continuation. */
  void deliverContinued(PeerContext from, CallHeader call, long tag, Row answer);

  void edge(PeerContext from, ReturnAddress address, long parent, long child);

  void complete(PeerContext from, ReturnAddress address, long tag);

  /** Whether that node has the copy of the peer that this attempt uses. */
  boolean speaksFor(int node, Row peerName);

  /** A row of the query's own answer. */
  void row(Row row);

  /**
   * Tells the origin why something at this level can never be complete. Each call that rests on it
   * must then be told that it has {@link #failed}.
   */
  void fail(int level, Missing missing);

  /** Tells a return address that the answers with this tag may be short. */
  void failed(ReturnAddress address, long tag);
}
