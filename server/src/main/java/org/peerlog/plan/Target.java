package org.peerlog.plan;

import java.util.List;

/**
 * Whom a step calls, and with what.
 *
 * @param arguments the binding, and after it the peer
 * @param traced whether there may be many bindings, so that the peers it is forwarded to should
 *     evaluate each subgoal once for all of them and report the shape of the calls
 */
public record Target(Callee callee, List<Operand> arguments, boolean traced) {
  public Operand peer() {
    return arguments.getLast();
  }
}
