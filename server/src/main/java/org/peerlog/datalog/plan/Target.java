package org.peerlog.datalog.plan;

import org.jspecify.annotations.Nullable;

/**
 * Whom a step calls, and with what.
 *
 * @param arguments the binding, and after it the peer
 * @param traced whether there may be many bindings, so that the peers it is forwarded to should
 *     evaluate each subgoal once for all of them and report the shape of the calls
 * @param local the callee, if it is known to be this peer's, readable and self-contained
 */
public record Target(Callee callee, Operands arguments, boolean traced, @Nullable LocalGoal local) {
  public Operand peer() {
    return arguments.getLast();
  }
}
