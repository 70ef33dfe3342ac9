package org.peerlog.peer.copy;

import org.peerlog.peer.replication.Assignment;
import org.peerlog.peer.replication.CopyState;
import org.peerlog.peer.replication.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the node's log of those changes in a copy's status that an operator should know of. */
final class StatusLog {
  private static final Logger LOG = LoggerFactory.getLogger(HostedCopy.class);

  private StatusLog() {}

  static void changed(String peer, Status previous, Status next, Assignment assignment) {
    if (!next.lostWrites().isEmpty() && !next.lostWrites().equals(previous.lostWrites())) {
      LOG.error("{}: {}", peer, next.lostWrites());
    }
    if (next.paired() && !previous.paired()) {
      LOG.info("{}: in step with the other copy, at version {}", peer, next.version());
    } else if (next.state() == CopyState.STOPPED && previous.state() != CopyState.STOPPED) {
      LOG.error("{}: this copy has stopped: {}", peer, next.reason());
    } else if (next.state() == CopyState.CONFLICT && previous.state() != CopyState.CONFLICT) {
      LOG.error("{}: this copy is in conflict: {}", peer, next.reason());
    } else if (!next.paired()
        && (next.others().stream().anyMatch(other -> other.contact() == null)
            || next.partner() == null
            || next.state() == CopyState.WAITING_FOR_PARTNER
            || (next.serving() && next.stamp() != assignment.moves().present().stamp()))
        && !next.reason().equals(previous.reason())) {
      LOG.info("{}: {}, with no writes: {}", peer, next.state().label(), next.reason());
    } else if (next.paired() && next.others().size() == previous.others().size()) {
      for (int i = 0; i < next.others().size(); i++) {
        Status.OtherCopy replica = next.others().get(i);
        if (replica.paired() != previous.others().get(i).paired()) {
          LOG.info(
              "{}: the replica on node {} is {}",
              peer,
              assignment.nameOfNode().apply(replica.node()),
              replica.paired() ? "in step" : "left out of writes: " + replica.reason());
        }
      }
    }
  }
}
