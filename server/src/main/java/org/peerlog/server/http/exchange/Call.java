package org.peerlog.server.http.exchange;

import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.peer.access.Caller;
import org.peerlog.peer.access.Role;
import org.peerlog.peer.copy.Copy;
import org.peerlog.peer.replication.Status;

/** A request to one peer's copy, from a caller who may make it. */
public record Call(Exchange exchange, Caller caller, Copy copy) {
  public Peer peer() {
    return copy.peer();
  }

  public boolean isOwner() {
    return caller.role() == Role.OWNER;
  }

  /** The newest version that is on both disks. */
  public Snapshot latest() {
    if (copy.open(new Pin.Latest()) instanceof Reading.Ready(Snapshot snapshot)) {
      return snapshot;
    }
    throw notServing();
  }

  public Refusal notServing() {
    Status status = copy.status();
    String why = !isOwner() || status.reason().isEmpty() ? "" : " (" + status.reason() + ")";
    return Refusal.unavailable(
        "this copy of %s is %s%s; ask its other copy, or try again shortly"
            .formatted(peer().name(), status.state().label().replace('_', ' '), why));
  }
}
