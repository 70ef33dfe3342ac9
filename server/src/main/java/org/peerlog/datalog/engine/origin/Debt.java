package org.peerlog.datalog.engine.origin;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;

/**
 * @param witness the node on whose word it is owed
 * @param isOwnWork whether the peer has the call, and is at work on it
 * @param isIncidental whether it is only being asked again, or is not known to be the one on its
 *     node that is awaited. It is then named only if it is down, or nobody else owes anything.
 * @param absence what was said when neither of its copies could be used
 */
record Debt(
    int peer, int witness, boolean isOwnWork, boolean isIncidental, @Nullable Missing absence) {
  static Debt ofAbsent(Peer peer, int witness, Missing absence) {
    return new Debt(peer.id(), witness, false, false, absence);
  }

  Debt asIncidental() {
    return new Debt(peer, witness, isOwnWork, true, absence);
  }
}
